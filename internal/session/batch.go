package session

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// This file turns the commands that have come into batches for the engine.

const (
	// A batch has up to maxBatch commands and about maxBatchBytes. Its replies are held until the last has come,
	// so it has only as many commands as would bring half of relay.ReplyBytes, going by the last batch.
	firstWindow, maxBatch = 128, 1024
	maxBatchBytes         = 64 << 10

	// keptCommands is the most for which a session keeps room between batches.
	keptCommands = 256
)

// batch is the commands that are sent together.
type batch struct {
	// commands is empty between batches, unless the engine has put some off.
	commands []relay.Command
	window   int
	// lapsed is set if the last one ran out of time.
	lapsed bool
	// position is that of the command with which the last one began.
	position int64
}

// answer appends the replies to head, and to the commands behind it that can go with it.
func (s *Session) answer(dst []byte, head request) []byte {
	name := lower(head.words[0])
	if s.mustFlush(name, head.words) {
		return dst
	}
	s.profile.note(name, head.words)
	deadline := s.deadlineOf(head)
	s.batch.position = head.position
	if s.subscriptions.onlyListens(name, s.credentials.resp3) {
		s.inbox.take()
		return s.refuseAlone(dst, head, "ERR Can't execute '"+name+"': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", deadline)
	}
	if serve := s.loneCommand(name, head.words); serve != nil && head.refusal == "" {
		s.inbox.take()
		s.hub.Stats.Commands.Add(1)
		start := len(dst)
		dst = serve(s, dst, head.words, deadline)
		s.transaction.heed(&relay.Command{Reply: dst[start:], Served: true})
		return dst
	}
	s.gather(head, deadline)
	if head.size > maxBatchBytes { // It is alone in its batch, and takes memory until it is answered.
		s.hub.Stats.Backlog.Add(int64(head.size))
		defer s.hub.Stats.Backlog.Add(-int64(head.size))
	}
	s.hub.Stats.Commands.Add(uint64(len(s.batch.commands)))
	return s.send(s.life, dst, deadline)
}

// refuseAlone is for a command that has a batch of its own, and has been taken.
func (s *Session) refuseAlone(dst []byte, r request, text string, deadline time.Time) []byte {
	r.refusal = text
	command := s.turnDown(r)
	command.At = s.batch.position
	s.batch.commands = append(s.batch.commands, command)
	return s.send(s.life, dst, deadline)
}

// deadlineOf gives no new time to commands that have waited behind some that ran out of it. Their callers may have given up.
func (s *Session) deadlineOf(head request) time.Time {
	switch deadline := *s.deadline.Load(); {
	case !deadline.IsZero():
		return deadline
	case s.batch.lapsed:
		return head.cameAt.Add(s.hub.config.Client.RetryFor)
	default:
		return time.Now().Add(s.hub.config.Client.RetryFor)
	}
}

func (s *Session) gather(head request, deadline time.Time) {
	b, size := &s.batch, 0
	for next := head; next.words != nil && len(b.commands) < b.window; next, _ = s.inbox.peek() { // Next reports any error
		name := lower(next.words[0])
		if size += next.size; len(b.commands) > 0 {
			hasMoreTime := b.lapsed && next.cameAt != head.cameAt
			if size > maxBatchBytes || hasMoreTime || s.loneCommand(name, next.words) != nil || s.mustTryRight(name, next.words) || s.mustAwaitRefusals(name, next.words) {
				return
			}
			s.profile.note(name, next.words)
		} else if s.mustTryRight(name, next.words) {
			s.tryRight(next.words, deadline)
		}
		s.inbox.take()
		command := s.translate(name, next)
		command.At = next.position
		if b.commands = append(b.commands, command); s.subscriptions.active() {
			return
		}
	}
}

// translate returns a command for the engine, or one that has its reply.
func (s *Session) translate(name string, r request) relay.Command {
	words := r.words
	if r.refusal != "" {
		return s.turnDown(r)
	}
	if command, handled := s.transact(name, words); handled {
		return command
	}
	if reply := s.profile.answer(name, words, s.credentials.resp3); reply != nil {
		return relay.Command{Reply: reply, Served: true}
	}
	return relay.Command{Words: words, Scripts: s.spellOut(name, words)}
}

// refusal is for an error that withholds nothing which a key holds. Any other goes through turnDown.
func refusal(text string) relay.Command {
	return relay.Command{Reply: resp.AppendError(nil, text), Served: true}
}

// send runs the batch, and appends its replies up to the first command that is put off.
func (s *Session) send(ctx context.Context, dst []byte, deadline time.Time) []byte {
	b := &s.batch
	s.run(ctx, b.commands[:min(len(b.commands), b.window)], deadline)
	largest, answered := 1, 0
	for ; answered < len(b.commands) && b.commands[answered].Reply != nil; answered++ {
		reply := b.commands[answered].Reply
		dst, largest = append(dst, reply...), max(largest, len(reply))
		s.transaction.heed(&b.commands[answered])
	}
	b.commands, b.window = slices.Delete(b.commands, 0, answered), min(max(relay.ReplyBytes/2/largest, 1), maxBatch)
	for i := range b.commands {
		if c := &b.commands[i]; c.Words != nil && c.Reply != nil {
			*c = relay.Command{Reply: bytes.Clone(c.Reply), Served: true, Ordinary: c.Ordinary, At: c.At} // which outlives the Pipeline's, and has been counted
		}
	}
	if s.pipeline != nil {
		s.pipeline.Clear()
	}
	if len(b.commands) == 0 && cap(b.commands) > keptCommands {
		b.commands = nil
	}
	return dst
}

// ask runs one command. Its reply is valid until the next.
func (s *Session) ask(deadline time.Time, words ...string) relay.Command {
	commands := []relay.Command{{Words: words, At: s.batch.position}}
	s.run(s.life, commands, deadline)
	return commands[0]
}

// run leaves each command with its reply.
func (s *Session) run(ctx context.Context, commands []relay.Command, deadline time.Time) {
	if !slices.ContainsFunc(commands, func(c relay.Command) bool { return c.Reply == nil }) {
		return
	}
	defer s.quitIfLoginIsLost()
	if s.library != nil {
		defer s.endLibrarysBars()
	}
	if err := s.join(); err != nil {
		for i := range commands {
			if c := &commands[i]; c.Reply == nil {
				c.Reply = resp.AppendError(nil, cmp.Or(c.Refusal, unsent(c.Words, err.Error())))
				s.bars.BarAll(c.At)
			}
		}
		return
	}
	given, began := s.deadline.Load(), time.Now()
	strict := s.library != nil && s.library.Strict && !given.IsZero()
	if s.hungUp != nil && s.hungUp() {
		deadline = began
		s.quit(errClosing)
	} else if strict {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	s.batch.lapsed = s.pipeline.Run(ctx, commands, deadline.Sub(began))
	if !given.IsZero() && !strict && !s.batch.lapsed { // Round trips that are answered do not count, since a pipeline may take many.
		s.deadline.CompareAndSwap(given, new(given.Add(time.Since(began))))
	}
	if s.countFailures(commands) > 0 {
		s.hub.retire(s.login)
	}
	if !s.admitted.Load() && s.login.relay.Welcome() {
		s.admitted.Store(true)
	}
}

// endLibrarysBars is for one that has written all of its pipeline.
func (s *Session) endLibrarysBars() {
	if _, barring := s.bars.Endless(); barring {
		s.bars.End(math.MaxInt64, s.inbox.size())
	}
}

// unsent words a failure before any attempt. A command that names an id may have been sent before.
func unsent(words []string, text string) string {
	switch name := lower(words[0]); {
	case name == "once" && len(words) > 2:
		return relay.UnknownReply(words[1])
	case name == "reg.resolve" && len(words) > 2:
		return relay.UnknownReply(words[2])
	}
	return text
}

func (s *Session) countFailures(commands []relay.Command) (failures int) {
	for i := range commands {
		switch c := &commands[i]; {
		case c.Served || c.Reply == nil:
			continue
		case bytes.HasPrefix(c.Reply, []byte("-UNKNOWN")):
			s.hub.Stats.Unknown.Add(1)
		default:
			s.hub.Stats.Refused.Add(1)
		}
		failures++
	}
	return failures
}
