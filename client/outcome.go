package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// This file settles the steps of a Pipeline, and words their errors as clients/SPEC.md has them.

const (
	errLate         ServerError = "TRYAGAIN the command did not reach its register in time, and did not take effect"
	errOvertaken    ServerError = "TRYAGAIN a later command on the key went first, so this one did not take effect"
	errHeldUp       ServerError = "TRYAGAIN an earlier command on the key was held up"
	errPutOff       ServerError = "TRYAGAIN the replies before this one took all the room"
	errBehindUnread ServerError = "TRYAGAIN an earlier command that reads the key failed, so this command did not take effect"

	unknownFlush = "UNKNOWN the flush may have deleted keys, or may yet"
)

// textOf words a cause as an error reply, whose code is its first word.
func textOf(cause error) string {
	inner, quotes := errors.AsType[ServerError](cause)
	switch {
	case quotes && (error(inner) == cause || errors.Is(inner, ErrDenied)): //nolint:errorlint // it must not be wrapped
		return string(inner)
	case errors.Is(cause, ErrOverloaded):
		return "TRYAGAIN " + cause.Error()
	}
	if e, ok := errors.AsType[*nodeError](cause); ok {
		return "CLUSTERDOWN no node answered: " + e.cause.Error() + ", at " + e.addr
	}
	return "CLUSTERDOWN no node answered: " + cause.Error()
}

// masked keeps a stock client from sending its whole pipeline again.
func masked(text string) string {
	if resp.InvitesRetry([]byte(text)) {
		return resp.Mask + text
	}
	return text
}

// judge takes in the result of its attempt.
func (s *step) judge(ctx context.Context) {
	if errors.Is(s.failure, errPutOff) {
		s.trouble = errPutOff
		return
	}
	if s.saved && s.failure == nil && s.reply.Kind == resp.Error && s.judgeSavedRead() {
		return
	}
	sentAt := s.lane.Time
	again, cause := s.operation.judge(ctx, s.via)
	s.dated = s.lane.Time != sentAt
	switch {
	case cause == nil:
		s.serve()
	case s.effect == flushes && s.sent && again: // Even a refusal may come after some keys have gone.
		s.settle(unknownFlush, false)
	case again && s.stopped != nil && !s.doubt:
		s.giveUp(s.stopped)
	case again:
		s.retryAfter(ctx, cause)
	case s.failure == nil && s.unsettled() && s.confirm(s.refusal()):
		s.trouble = cause
	case s.failure == nil && !s.doubt && s.isOwnError():
		s.settle(textOf(cause), true)
		s.Ordinary = s.ordinary
	default:
		s.giveUp(cause)
	}
}

// retryAfter keeps the trouble that says most.
func (s *step) retryAfter(ctx context.Context, cause error) {
	if ctx.Err() == nil && !errors.Is(cause, errUnsent) {
		s.trouble = cause
	}
	if isClosed(cause) {
		s.trouble = errLate
	}
}

// isOwnError reports whether an error that ends a step is its answer, as opposed to a refusal to run it.
func (s *step) isOwnError() bool {
	switch routing.RefusalOf(string(s.refusal())) {
	case routing.Barred, routing.Misdated, routing.Closed:
		return s.form == plain
	default:
		return true
	}
}

// judgeSavedRead has the read go as it is after an error of its transaction, which may be for the form or the receipt alone.
// It reports false for any other error.
func (s *step) judgeSavedRead() bool {
	switch refusal := routing.RefusalOf(string(s.refusal())); {
	case refusal != routing.Failed && refusal != routing.Barred && refusal != routing.Misdated:
		return false
	case s.doubt && (s.form != resolve || refusal != routing.Failed):
		s.giveUp(s.refusal()) // It may have run, and so may the write behind it.
	default:
		s.doubt, s.trouble = false, errLate
		s.save(false)
		s.mayBeSaved = false
	}
	return true
}

func (s *step) serve() {
	if s.unchanged != "" && bytes.HasPrefix(s.encoded, []byte(s.unchanged)) && time.Now().Before(s.waitUntil) {
		s.trouble, s.silences = nil, 0
		return
	}
	if s.Reply, s.Served = s.encoded, true; s.saved && s.Steps == nil {
		s.Reply = s.encoded[len("*1\r\n"):]
	}
}

func (s *step) settle(text string, served bool) {
	s.Reply, s.Served = resp.AppendError(nil, masked(text)), served
}

// stop leaves only the question whether an earlier attempt ran.
func (s *step) stop(cause error) {
	if s.unsettled() {
		s.stopped = cmp.Or(s.stopped, cause)
	} else {
		s.giveUp(cause)
	}
}

func (s *step) giveUp(cause error) {
	s.trouble = cause
	text := textOf(cause)
	switch refusal := routing.RefusalOf(text); {
	case s.givenID && (!s.doubt || routing.Prefix(text) == "IDREUSED"):
	case s.givenID && refusal.Decides():
		text = relay.UnknownReply(string(s.id)) + " (this try got " + text + ")"
	case s.doubt && s.ordered(): // A write behind a saved read may have run, and left the value only in that read's receipt.
		if s.ownID {
			s.leaveLane()
		}
		if text = relay.UnknownReply(string(s.id)); s.front != noFrontStep {
			text += " at the first key that it writes"
		}
	case len(s.Words) == 3 && resp.Is(s.Words[0], "reg.resolve"):
		text = relay.UnknownReply(s.Words[2])
	case refusal == routing.Unknown:
		text = "CLUSTERDOWN the read got no answer"
	}
	s.settle(text, false)
}
