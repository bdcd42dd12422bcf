package client

import "context"

// Get reads a register. An absent one is not an error.
func (c *Client) Get(ctx context.Context, key string) (Value, error) {
	return do(ctx, c, getCall(key), decodeValue)
}

// Set replaces a register's value and expiry. It takes IfVersion, TTL and WithID.
func (c *Client) Set(ctx context.Context, key string, data []byte, options ...Option) (Result, error) {
	return do(ctx, c, setCall(key, data).with(options), decodeResult)
}

// CompareAndSwap is Set, applied only at the given version; 0 means absent.
// Rather than call it in a loop, use Update.
func (c *Client) CompareAndSwap(ctx context.Context, key string, version uint64, data []byte, options ...Option) (Result, error) {
	call := setCall(key, data).with([]Option{IfVersion(version)})
	return do(ctx, c, call.with(options), decodeResult)
}

// Patch overwrites part of a value, padding it with zero bytes if it is too
// short. It takes IfVersion and WithID.
func (c *Client) Patch(ctx context.Context, key string, offset int, data []byte, options ...Option) (Result, error) {
	return do(ctx, c, patchCall(key, offset, data).with(options), decodeResult)
}

// Delete removes a value or breaks a lease. It is not applied to an absent
// register. It takes IfVersion and WithID.
func (c *Client) Delete(ctx context.Context, key string, options ...Option) (Result, error) {
	return do(ctx, c, deleteCall(key).with(options), decodeResult)
}

// Add adds to a counter: a register that holds a decimal number, or is absent
// and counts as 0. It takes Min, Max and WithID.
func (c *Client) Add(ctx context.Context, key string, delta int64, options ...Option) (Count, error) {
	return do(ctx, c, addCall(key, delta).with(options), decodeCount)
}

func getCall(key string) *call              { return command(plain, "REG.GET", key) }
func setCall(key string, data []byte) *call { return command(once, "REG.SET", key).data(data) }
func deleteCall(key string) *call           { return command(once, "REG.DEL", key) }
func addCall(key string, delta int64) *call { return command(once, "REG.ADD", key).number(delta) }

func patchCall(key string, offset int, data []byte) *call {
	return command(once, "REG.PATCH", key).number(int64(offset)).data(data)
}
