package client

import (
	"context"
	"strings"

	"github.com/regrid/regrid/internal/relay"
)

// Eval runs a Lua script on one register at its owner, at most once. The script
// sees KEYS[1] and ARGV, as in Redis, and changes nothing if it fails. It takes
// WithID.
//
// The reply is nil, an int64, a string or a []any of these.
func (c *Client) Eval(ctx context.Context, script, key string, args []string, options ...Option) (any, error) {
	return c.EvalKeys(ctx, script, []string{key}, args, options...)
}

// EvalKeys is Eval on several keys, which must share a slot, as those with one hash tag do.
// The script changes them all at one moment, or none. The id belongs to the first.
func (c *Client) EvalKeys(ctx context.Context, script string, keys, args []string, options ...Option) (any, error) {
	return do(ctx, c, evalCall(script, keys, args).withIDOnly(options), decodeAny)
}

func evalCall(script string, keys, args []string) *call {
	call := forKeys(once, keys).word("EVAL").word(script).number(int64(len(keys))).all(keys).all(args)
	call.script, call.source = true, script
	return call
}

// Exec runs any write command, at most once. key is its first argument; the nodes say which words are really keys.
// The reply is as for Eval. A DEL of several keys is as DeleteMany. A blocking pop does not wait: see List.Take.
func (c *Client) Exec(ctx context.Context, name, key string, args ...string) (any, error) {
	return c.ExecWith(ctx, name, key, args)
}

// ExecWith is Exec, and takes WithID.
func (c *Client) ExecWith(ctx context.Context, name, key string, args []string, options ...Option) (any, error) {
	return c.doSpelled(ctx, execCall(name, key, args).withIDOnly(options))
}

func execCall(name, key string, args []string) *call {
	words := append([]string{name, key}, args...)
	if relay.IsBlockingPop(words) { // It would hold up other calls.
		words = relay.WithoutBlocking(words)
	}
	call := spelled(once, words)
	if call.script = strings.HasPrefix(strings.ToUpper(name), "EVAL"); !call.script {
		call.key = key // for the caller's error, if the nodes cannot be asked
	}
	return call
}

func (c *Client) doSpelled(ctx context.Context, call *call) (any, error) {
	var err error
	if call.waited, err = c.findKeys(ctx, item{call, ofAny}); err != nil {
		defer call.free()
		return nil, c.unsent(call, err)
	}
	return do(ctx, c, call, decodeAny)
}

// Query runs any command that is harmless to repeat and does not block, such as
// PTTL or SCAN. It has no id and may be sent several times, over a connection that
// other calls share. The reply is as for Eval.
func (c *Client) Query(ctx context.Context, name string, args ...string) (any, error) {
	return c.doSpelled(ctx, queryCall(name, args))
}

func queryCall(name string, args []string) *call {
	return spelled(plain, append([]string{name}, args...))
}

// Resolve settles a write whose outcome is unknown, without running it. If it
// took effect or was refused by a condition, Resolve returns its reply, as for
// Eval. Otherwise the error is ErrNotApplied, and the write can never run. The
// error is ErrUnknown while the cluster is out of reach, and for good once the
// id is older than the retry window, toward which the cluster's outages do not count.
func (c *Client) Resolve(ctx context.Context, key, id string) (any, error) {
	call := newCall(resolve, key)
	call.script = true // as it may have been
	call.keyless = key == unknownKey
	return do(ctx, c, call.with([]Option{WithID(id)}), decodeAny)
}
