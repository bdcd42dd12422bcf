package session

import (
	"bytes"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// This file logs a session in. It checks no password itself: it joins the sessions that have the same
// credentials, whose connections the nodes judge.

// helloTime is for how long a node's word on a login stands for the next sessions. No node can withdraw it from one that is idle.
const helloTime = time.Second

// join gives the session the login for its credentials, if it has none yet.
func (s *Session) join() error {
	if s.login != nil {
		return nil
	}
	l, err := s.hub.join(s.credentials)
	if err == nil {
		s.become(s.credentials, l)
	}
	return err
}

// become takes a login that has been joined, or nil.
func (s *Session) become(c credentials, l *login) {
	if s.login != nil {
		s.pipeline.Close()
		s.hub.leave(s.login)
	}
	if s.credentials, s.login = c, l; l != nil {
		s.pipeline, s.partings = l.relay.NewPipeline(s.bars), l.relay.Partings()
	}
	s.admitted.Store(l != nil && l.relay.Welcome())
}

// logIn returns a node's reply to HELLO. After an error the session has the login that it had.
func (s *Session) logIn(c credentials, deadline time.Time) (hello []byte) {
	if s.subscriptions.active() && c != s.credentials {
		return resp.AppendError(nil, "ERR unsubscribe before changing the login or the protocol")
	}
	l, err := s.hub.join(c)
	if err != nil {
		return s.failLogin(resp.AppendError(nil, err.Error()))
	}
	if known := l.hello.Load(); known != nil && l.relay.Welcome() && time.Since(known.at) < helloTime {
		hello = known.reply
	} else if hello = l.greet(s.life, deadline); isError(hello) {
		s.hub.retire(l)
		s.hub.leave(l)
		return s.failLogin(hello)
	}
	if s.lostLogin = false; l == s.login {
		s.hub.leave(l)
	} else {
		s.become(c, l)
	}
	return hello
}

// failLogin notes that no node has judged the first login of a socket's session. Some libraries would keep the connection,
// and never log in again. So it ends behind AUTH. Behind HELLO it outlasts no command for the nodes, but AUTH may follow.
func (s *Session) failLogin(failure []byte) []byte {
	unjudged := bytes.HasPrefix(failure, []byte("-ERR CLUSTERDOWN")) || bytes.HasPrefix(failure, []byte("-ERR TRYAGAIN"))
	s.lostLogin = unjudged && s.library == nil && !s.admitted.Load()
	return failure
}

func (s *Session) auth(dst []byte, words []string, deadline time.Time) []byte {
	c := credentials{resp3: s.credentials.resp3}
	switch len(words) {
	case 1:
		return resp.AppendError(dst, wrongArity("auth"))
	case 2:
		c.password = words[1]
	case 3:
		c.username, c.password = words[1], words[2]
	default:
		return resp.AppendError(dst, "ERR syntax error")
	}
	if reply := s.logIn(c.named(), deadline); isError(reply) {
		s.quitIfLoginIsLost()
		return append(dst, reply...)
	}
	return append(dst, okReply...)
}

func (s *Session) quitIfLoginIsLost() {
	if s.lostLogin {
		s.quit(errClosing)
	}
}

// named gives a login without a name the default one, so that both spellings are one, and an empty password is still a login.
func (c credentials) named() credentials {
	if c.username == "" {
		c.username = "default"
	}
	return c
}

func (s *Session) hello(dst []byte, words []string, deadline time.Time) []byte {
	c, name, refusal := s.parseHello(words[1:])
	if refusal != "" {
		return resp.AppendError(dst, refusal)
	}
	if s.library != nil && !s.profile.greeted {
		// The library would give a failure to its caller without having shown the command, which may have an id.
		// So that is left to the command.
		if s.hub.config.Provider != nil {
			c = credentials{provided: true, resp3: c.resp3}
		}
		s.become(c, nil)
		s.profile.name = name
		return resp.AppendIntField(resp.AppendMap(dst, 1, c.resp3), "proto", protocolOf(c.resp3))
	}
	reply := s.logIn(c, deadline)
	if isError(reply) {
		return append(dst, reply...)
	}
	s.profile.name = name
	if s.library == nil {
		reply = []byte(standalone.Replace(string(reply)))
	}
	before, id, found := bytes.Cut(reply, []byte("$2\r\nid\r\n:"))
	if !found {
		return append(dst, reply...)
	}
	_, after, _ := bytes.Cut(id, []byte("\r\n"))
	return append(resp.AppendIntField(append(dst, before...), "id", s.profile.id), after...)
}

func protocolOf(resp3 bool) int64 {
	if resp3 {
		return 3
	}
	return 2
}

func (s *Session) parseHello(args []string) (c credentials, name, refusal string) {
	if c, name = s.credentials, s.profile.name; len(args) == 0 {
		return c, name, ""
	}
	version, err := strconv.Atoi(args[0])
	if err != nil {
		return c, "", "ERR Protocol version is not an integer or out of range"
	} else if version != 2 && version != 3 {
		return c, "", "NOPROTO unsupported protocol version"
	}
	for c.resp3, args = version == 3, args[1:]; len(args) > 0; {
		switch option := lower(args[0]); {
		case option == "auth" && len(args) >= 3:
			c, args = credentials{username: args[1], password: args[2], resp3: c.resp3}.named(), args[3:]
		case option == "setname" && len(args) >= 2 && !isLabel(args[1]):
			return c, "", errLabel
		case option == "setname" && len(args) >= 2:
			name, args = args[1], args[2:]
		default: // The word is not quoted, since it may be a password.
			return c, "", "ERR Syntax error in HELLO option: it takes AUTH user password, and SETNAME name"
		}
	}
	return c, name, ""
}

func (s *Session) reset(dst []byte, _ []string, _ time.Time) []byte {
	s.endSubscriptions()
	s.transaction.end()
	s.become(credentials{}, nil)
	s.profile.name = ""
	return resp.AppendSimple(dst, "RESET")
}
