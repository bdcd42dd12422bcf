package front

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/feed"
	"github.com/regrid/regrid/internal/server/front/subscription"
)

const (
	errTooManyWatched = subscription.ErrTooManyWatched
	errWaitCutShort   = "TRYAGAIN the connection is closing, so the wait has ended before its time"
)

// feedHost is a feed.Host.
type feedHost struct{ *Server }

// Dispatch puts watchers behind commands, since one change may concern every connection.
func (h feedHost) Dispatch(sockets []*poll.Socket, requests []*engine.Request) {
	h.backend.Submit(requests)
	h.poller.Nudge(sockets...)
	h.poller.Wake()
}

// afterEarlier runs the rest of a command once the connection's earlier ones have their
// replies, so that it sees what they did. Later ones wait until then.
func (s *session) afterEarlier(rest func()) { s.putOff(deferred{rest, s.replyError}) }

func (s *session) putOff(d deferred) {
	s.block(d)
	s.runDeferred()
}

func (s *session) runDeferred() {
	if s.inFlight > 0 {
		return
	}
	if d, ok := unblock[deferred](s); ok {
		d.run()
	}
}

// wait is a REG.WAIT or a blocking pop.
type wait struct {
	watchers []*feed.Watcher
	inbox    feed.Inbox
	call     *call
	awaits   command.Awaited
	version  uint64
	timeUp   bool
	// isPop says that call has a request, which is tried whenever a key's turn comes.
	isPop bool
	// reserved is the room for watches that it has taken for user, beside what its keys' feeds do.
	reserved int64
	user     string
}

func (s *session) startWait(parsed command.Parsed) {
	if !s.standing.User().Spend(s.worker.now) {
		s.replyError(errOverRate)
		return
	}
	s.standing.User().ChargeKeys(s.worker.now, op.OtherKeys(parsed.Op))
	var asked op.Op
	asked.Decode(parsed.Op)
	key, operation := bytes.Clone(parsed.Key), bytes.Clone(parsed.Op)
	w := &wait{awaits: parsed.Awaits, version: asked.Version, timeUp: parsed.Timeout == 0}
	s.afterEarlier(func() {
		w.call = s.worker.calls.take()
		w.call.watched = s.transaction.Watches()
		s.enqueue(w.call, awaitingJob)
		s.beginWait(w, parsed.Timeout)
		s.joinFeeds(w, key, operation, 0)
	})
}

func (s *session) beginWait(w *wait, timeout time.Duration) {
	s.block(w)
	if w.inbox.Socket = s.socket; timeout > 0 {
		s.after(timeout, func() { w.timeUp = true })
	}
}

// joinFeeds is for the keys of an operation. If that fails, it ends the wait.
func (s *session) joinFeeds(w *wait, first, operation []byte, patience time.Duration) {
	keys := [][]byte{first}
	if w.awaits == command.AnyKey {
		keys = slices.AppendSeq(keys, op.OtherKeys(operation))
	}
	if more := int64(len(keys)-1)*feed.WatcherBytes + int64(cap(operation)); len(keys) > 1 { // One key is part of a connection's own cost.
		if w.user = s.sharer(); !s.server.feeds.Reserve(w.user, more) {
			s.failWait(w, errTooManyWatched)
			return
		}
		w.reserved = more
	}
	for _, key := range keys {
		watcher := &feed.Watcher{Inbox: &w.inbox, User: s.sharer(), Patience: patience, Brief: true, TakesTurns: w.awaits != command.Change}
		if !s.server.feeds.Join(key, watcher) {
			s.failWait(w, errTooManyWatched)
			return
		}
		w.watchers = append(w.watchers, watcher)
	}
}

// outlook returns the state of a key that has news, if one has. Otherwise it returns any key's, or nil while one is not known.
func (w *wait) outlook() (state *feed.State, isNews bool, failed *feed.Failure) {
	for w.inbox.Next() != nil {
	}
	known := true
	for _, watcher := range w.watchers {
		if state = watcher.State(); state != nil && state.Version() != w.version {
			return state, true, nil
		}
		known, failed = known && state != nil, cmp.Or(failed, watcher.Failure())
	}
	if !known {
		state = nil
	}
	return state, false, failed
}

func (s *session) continueWait(w *wait) {
	if w.isPop {
		s.continuePop(w)
		return
	}
	switch state, isNews, failed := w.outlook(); {
	case isNews || state != nil && w.timeUp:
		w.call.request.Reply = appendVersioned(w.call.request.Reply, state, w.call.resp3)
		s.answer(w.call, encodedReply)
		s.endWait()
	case failed != nil:
		s.passOn(w, failed)
	case state != nil && s.isClosing():
		s.failWait(w, errWaitCutShort)
	}
}

// isClosing reports whether the client or the node is about to end the connection.
func (s *session) isClosing() bool {
	return s.inputEnded || s.hasReached(leaving) || s.withdrawn || s.phase() != serving
}

func (s *session) passOn(w *wait, failed *feed.Failure) {
	req := &w.call.request
	req.Kind, req.Status, req.Reply = engine.Read, failed.Status, append(req.Reply, failed.Reply...)
	s.answerRequest(w.call)
	s.endWait()
	s.noteOutcome(w.call)
}

func (s *session) failWait(w *wait, text string) {
	s.answerError(w.call, text)
	s.endWait()
	s.noteRefusal(w.call)
}

func appendVersioned(b []byte, state *feed.State, resp3 bool) []byte {
	b = resp.AppendInt(resp.AppendArray(b, 2), int64(state.Version()))
	if !state.Present {
		return resp.AppendNull(b, resp3)
	}
	return resp.AppendBulk(b, state.Value)
}

func (s *session) endWait() {
	if w, ok := unblock[*wait](s); ok {
		for _, watcher := range w.watchers {
			s.server.feeds.Leave(watcher)
		}
		if w.reserved > 0 {
			s.server.feeds.Release(w.user, w.reserved)
		}
		s.stopTimer()
	}
}
