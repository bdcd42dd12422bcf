package session

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// This file has the commands that need a batch of their own, since later ones depend on them or they take long.

// server appends the reply to one.
type server func(s *Session, dst []byte, words []string, deadline time.Time) []byte

var okReply = []byte("+OK\r\n")

// lowered has the names that a session looks for, and the commonest others, so that they cost no allocation.
var lowered = func() map[string]string {
	names := map[string]string{}
	for name := range strings.FieldsSeq("get set incr incrby del once multi exec eval evalsha ping reg.get reg.set reg.add") {
		names[strings.ToUpper(name)] = name
	}
	return names
}()

func lower(word string) string {
	if name, common := lowered[word]; common {
		return name
	}
	return strings.ToLower(word)
}

// subcommand returns the second word in lower case, if there is one.
func subcommand(words []string) string {
	if len(words) < 2 {
		return ""
	}
	return strings.ToLower(words[1])
}

func wrongArity(name string) string {
	return "ERR wrong number of arguments for '" + name + "' command"
}

// loneCommand returns nil for a command that can be part of a batch.
func (s *Session) loneCommand(name string, words []string) server {
	inner, innerWords := unwrap(name, words)
	if inner == "post" || inner == "host:" {
		return (*Session).refuseHTTP
	}
	switch name {
	case "quit":
		return (*Session).leave
	case "reset":
		if len(words) == 1 {
			return (*Session).reset
		}
	}
	if s.transaction.open {
		if name == "exec" && !s.transaction.doomed && isStepwise(s.transaction.steps) {
			return (*Session).execStepwise
		}
		return nil
	}
	switch name {
	case "auth":
		return (*Session).auth
	case "hello":
		return (*Session).hello
	case "watch":
		return (*Session).watch
	case "subscribe", "ssubscribe", "psubscribe":
		return (*Session).subscribe
	case "unsubscribe", "sunsubscribe", "punsubscribe":
		return (*Session).unsubscribe
	case "ping":
		if s.subscriptions.active() {
			return (*Session).ping
		}
	case "script":
		switch subcommand(words) {
		case "exists":
			return (*Session).scriptExists
		case "flush":
			return (*Session).scriptFlush
		}
	case "info":
		if s.library == nil {
			return (*Session).info
		}
	case "cluster":
		return s.clusterCommand(words)
	}
	if relay.IsBlockingPop(innerWords) {
		return (*Session).pop
	}
	if (&relay.Command{Words: words}).Hold() > 0 {
		return (*Session).hold
	}
	return nil
}

func (s *Session) leave(dst []byte, _ []string, _ time.Time) []byte {
	s.quit(errClosing)
	return append(dst, okReply...)
}

// refuseHTTP is as at a node: a web page can make a browser post commands to a port on loopback.
func (s *Session) refuseHTTP(dst []byte, _ []string, _ time.Time) []byte {
	s.quit("ERR this port speaks the Redis protocol, not HTTP")
	return resp.AppendError(dst, s.farewell)
}

func (s *Session) hold(dst []byte, words []string, deadline time.Time) []byte {
	command, ctx := relay.Command{Words: words, At: s.batch.position}, s.life
	if s.deadline.Load().IsZero() {
		deadline = deadline.Add(command.Hold())
	}
	if lower(words[0]) == "reg.wait" {
		ctx = s.patience
	}
	s.batch.commands = append(s.batch.commands, command)
	return s.send(ctx, dst, deadline)
}

// clusterCommand keeps a cluster client from learning of the nodes, to which it would then go by itself.
func (s *Session) clusterCommand(words []string) server {
	switch sub := subcommand(words); {
	case sub != "slots" && sub != "shards" && sub != "nodes":
		return nil
	case s.library == nil:
		return func(_ *Session, dst []byte, _ []string, _ time.Time) []byte {
			return resp.AppendError(dst, "ERR This instance has cluster support disabled: the agent finds the nodes itself, so use a plain client")
		}
	case s.library.Entry != nil && sub != "nodes":
		return (*Session).routes
	}
	return nil
}

// standalone keeps a library that asks what kind of server it has from choosing its cluster mode.
var standalone = strings.NewReplacer("_mode:cluster", "_mode:standalone", "cluster_enabled:1", "cluster_enabled:0", "$7\r\ncluster", "$10\r\nstandalone")

func (s *Session) info(dst []byte, words []string, deadline time.Time) []byte {
	asked := s.ask(deadline, words...)
	if isError(asked.Reply) {
		return append(dst, asked.Reply...)
	}
	return resp.AppendVerbatim(dst, standalone.Replace(string(decode(asked.Reply).Bytes)), s.credentials.resp3)
}

// routes shows a cluster client one node, with every slot. It then has no choice of connection by which to
// reorder a key's commands, to part a WATCH from its EXEC, or to report on only a part of a pipeline.
func (s *Session) routes(dst []byte, words []string, deadline time.Time) []byte {
	if s.hub.Cluster() == "" {
		if asked := s.ask(deadline, "CLUSTER", "ID"); s.library.Entry() == "" {
			return append(dst, asked.Reply...)
		}
	}
	host, port, _ := net.SplitHostPort(s.library.Entry()) // it has been dialled
	id := fmt.Sprintf("%040d", 0)
	if subcommand(words) == "slots" {
		dst = fmt.Appendf(dst, "*1\r\n*3\r\n:0\r\n:%d\r\n*3\r\n", keyslot.Count-1)
		return resp.AppendBulk(fmt.Appendf(resp.AppendBulk(dst, host), ":%s\r\n", port), id)
	}
	dst = fmt.Appendf(resp.AppendBulk(append(dst, "*1\r\n*4\r\n"...), "slots"), "*2\r\n:0\r\n:%d\r\n", keyslot.Count-1)
	dst = fmt.Appendf(resp.AppendBulk(append(resp.AppendBulk(dst, "nodes"), "*1\r\n*12\r\n"...), "port"), ":%s\r\n", port)
	for _, field := range [][2]string{{"id", id}, {"endpoint", host}, {"ip", host}, {"role", "master"}, {"health", "online"}} {
		dst = resp.AppendField(dst, field[0], field[1])
	}
	return dst
}

func isError(reply []byte) bool { return bytes.HasPrefix(reply, []byte("-")) }

// textOf takes an error reply.
func textOf(reply []byte) string { return string(reply[1 : len(reply)-len("\r\n")]) }

// decode takes a reply that the engine has given.
func decode(reply []byte) resp.Value {
	value, _, _ := new(resp.Decoder).Decode(reply)
	return value
}
