//go:build !linux

package moment

import "time"

// uptime goes on while the machine is suspended. A jump ahead ends leases early, which is safe.
func uptime() time.Duration { return time.Duration(time.Now().UnixNano()) }
