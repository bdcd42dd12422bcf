//go:build !unix

package regridredis

import "net"

// hasHungUp cannot tell here, and nor can go-redis.
func hasHungUp(net.Conn) bool { return false }
