package client

import (
	"errors"
	"fmt"
)

// This file says for how long a Relay puts up with a login that is refused.

// loginError is a greeting's ErrDenied, as opposed to a command's.
type loginError struct {
	addr  string
	cause error
}

func (e *loginError) Error() string { return fmt.Sprintf("%s: %v", e.addr, e.cause) }
func (e *loginError) Unwrap() error { return e.cause }

// outwaits reports whether a Relay's subscription is to go on after a failure. It may be the login that is refused, for a
// provider that lags, or by a node that does.
func (c *Client) outwaits(failure error) bool {
	if _, ofLogin := errors.AsType[*loginError](failure); !ofLogin || !c.config.relays {
		return false
	}
	return c.config.credentials != nil || c.welcomed.Load() && !c.areEnough(int(c.denials.Load()))
}

// mostDenials is how many nodes must refuse a login, since one may lag, or be of another cluster.
const mostDenials = 3

func (c *Client) areEnough(denials int) bool {
	return denials >= min(len(c.routes.Load().nodes), mostDenials)
}

// isLockedOut reports whether a Relay's attempt has failed for a login that enough nodes have refused. Its caller
// must then bring another. But a provider that has been right before may just be late with a new password.
func (op *operation) isLockedOut() bool {
	c := op.client
	if !c.config.relays || !errors.Is(op.failure, ErrDenied) || c.config.credentials != nil && c.welcomed.Load() {
		return false
	}
	op.denials++
	return c.areEnough(op.denials)
}
