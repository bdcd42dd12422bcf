package client

import (
	"errors"
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/routing"
)

// The outcome of a failed operation. An *Error matches exactly one of them.
var (
	// ErrNotApplied means that the operation did not take effect and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrUnknown means that the write may have taken effect, or may yet.
	ErrUnknown = errors.New("outcome unknown")
)

// Causes of failure, which an *Error matches besides its outcome. The error of
// an ended context is one too.
var (
	// ErrUnavailable means that no node, or no majority, could be reached.
	ErrUnavailable = errors.New("unavailable")
	// ErrOtherCluster means that a node belongs to another cluster than the one that
	// the Client first reached. It comes with ErrUnavailable.
	ErrOtherCluster = errors.New("a node of another cluster")
	// ErrOverloaded means that the cluster or this client is at a limit.
	ErrOverloaded = errors.New("overloaded")
	// ErrWrongType means that the key holds another kind of thing: a plain value, a lease or some collection.
	ErrWrongType = errors.New("wrong type of register")
	// ErrDenied means that the password is missing or wrong, or its role too weak.
	ErrDenied = errors.New("access denied")
	// ErrInvalid means that the client refused an argument without sending it.
	ErrInvalid = errors.New("invalid argument")
	// ErrClosed means that the Client was closed.
	ErrClosed = errors.New("client closed")
)

// Error reports a failed operation.
type Error struct {
	// Key is where Client.Resolve finds the outcome.
	Key string
	// Outcome is ErrNotApplied or ErrUnknown.
	Outcome error
	// ID is set if the outcome is unknown. WithID and Client.Resolve take it.
	ID    string
	Cause error
}

func (e *Error) Error() string {
	return fmt.Sprintf("regrid: %.100q: %v: %v", e.Key, e.Outcome, e.Cause)
}

// Unwrap lets errors.Is match both the outcome and the cause.
func (e *Error) Unwrap() []error { return []error{e.Outcome, e.Cause} }

func notApplied(key string, cause error) *Error {
	if key == unknownKey {
		key = ""
	}
	return &Error{Key: key, Outcome: ErrNotApplied, Cause: cause}
}

// ServerError is an error reply of a node.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// Prefix returns the first word, such as ERR or WRONGTYPE.
func (e ServerError) Prefix() string { return routing.Prefix(string(e)) }

// Unwrap returns the named cause that the reply stands for, if any.
func (e ServerError) Unwrap() error {
	switch e.Prefix() {
	case "CLUSTERDOWN", "UNKNOWN":
		return ErrUnavailable
	case "TRYAGAIN", "OOM":
		return ErrOverloaded
	case "WRONGTYPE":
		return ErrWrongType
	case "NOAUTH", "WRONGPASS", "NOPERM":
		return ErrDenied
	}
	if strings.HasPrefix(string(e), "ERR AUTH ") { // The node has no passwords.
		return ErrDenied
	}
	return nil
}

// causeOf strips the outcome from the error of a step in a larger operation.
func causeOf(err error) error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Cause
	}
	return err
}

// idOf returns the id of a write in doubt, and "" for any other error or none.
func idOf(err error) string {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.ID
	}
	return ""
}

// isClosed reports whether the register has said that an id never ran, and never will.
func isClosed(err error) bool {
	refusal, ok := errors.AsType[ServerError](err)
	return ok && routing.RefusalOf(string(refusal)) == routing.Closed
}

// mayPass reports whether an error is that of an outage.
func mayPass(err error) bool { return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) }
