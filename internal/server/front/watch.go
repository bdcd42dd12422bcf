package front

import (
	"bytes"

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
func (s *session) afterEarlier(rest func()) {
	s.block(deferred(rest))
	s.runDeferred()
}

func (s *session) runDeferred() {
	if s.inFlight > 0 {
		return
	}
	if rest, ok := unblock[deferred](s); ok {
		rest()
	}
}

// wait is a REG.WAIT.
type wait struct {
	watcher feed.Watcher
	inbox   feed.Inbox
	call    *call
	version uint64
	timeUp  bool
}

func (s *session) startWait(parsed command.Parsed) {
	var asked op.Op
	asked.Decode(parsed.Op)
	key := bytes.Clone(parsed.Key)
	w := &wait{version: asked.Version, timeUp: parsed.Timeout == 0}
	w.inbox.Socket, w.watcher.Inbox, w.watcher.User = s.socket, &w.inbox, s.sharer()
	s.afterEarlier(func() {
		if !s.server.feeds.Join(key, &w.watcher) {
			s.replyError(errTooManyWatched)
			return
		}
		s.block(w)
		w.call = s.worker.calls.take()
		s.enqueue(w.call, awaitingJob)
		if !w.timeUp {
			s.after(parsed.Timeout, func() { w.timeUp = true })
		}
	})
}

func (s *session) continueWait(w *wait) {
	for w.inbox.Next() != nil {
	}
	switch state, failed := w.watcher.State(), w.watcher.Failure(); {
	case state != nil && (w.timeUp || state.Version() != w.version):
		w.call.request.Reply = appendVersioned(w.call.request.Reply, state, w.call.resp3)
		s.answer(w.call, encodedReply)
	case failed != nil:
		req := &w.call.request
		req.Kind, req.Status, req.Reply = engine.Read, failed.Status, append(req.Reply, failed.Reply...)
		s.answerRequest(w.call)
	case state != nil && (s.inputEnded || s.hasReached(leaving) || s.withdrawn || s.phase() != serving):
		s.answerError(w.call, errWaitCutShort)
	default:
		return
	}
	s.endWait()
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
		s.server.feeds.Leave(&w.watcher)
		s.stopTimer()
	}
}
