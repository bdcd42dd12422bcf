//go:build !(linux && amd64)

package keeper

// Start does nothing on this system.
func Start() (stop func(), err error) { return func() {}, nil }
