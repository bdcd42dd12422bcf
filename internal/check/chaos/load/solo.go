package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

// soloTries bounds the attempts at one command. An id can stay refused, as under wrong clocks.
const soloTries = 200

// notHeld ends the error that is the answer of LEASE.CHECK.
const notHeld = "(NOTHELD)"

var errGaveUp = errors.New("no attempt was answered")

// solo is a caller that judges its replies by itself, so its commands are in no history.
type solo struct {
	*caller
	talk *talk
	// login, if set, makes it another user than the load's.
	login []string
}

// expectation is a command, and the words of the reply that it must get.
type expectation struct{ command, want []string }

// talk is a connection on which one caller sends commands and awaits their replies.
type talk struct {
	net.Conn
	replies *resp.Reader
}

func (e *Endpoint) talk(ctx context.Context) (*talk, error) {
	socket, replies, err := e.open(ctx)
	if err != nil {
		return nil, err
	}
	return &talk{socket, replies}, nil
}

func (t *talk) send(commands ...[]string) error {
	var all []byte
	for _, command := range commands {
		all = resp.AppendCommand(all, command...)
	}
	if err := t.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	_, err := t.Write(all)
	return err
}

func (t *talk) receive(count int) (replies []resp.Value, _ error) {
	for range count {
		reply, err := t.replies.Read()
		if err != nil {
			return nil, err
		}
		replies = append(replies, reply.Clone())
	}
	return replies, nil
}

func (t *talk) exchange(commands ...[]string) ([]resp.Value, error) {
	if err := t.send(commands...); err != nil {
		return nil, err
	}
	return t.receive(len(commands))
}

// repeat calls round until stop ends. It calls start first, and after each failure, when a write may yet take effect.
func (s *solo) repeat(stop context.Context, start func(), round func() error) {
	defer s.hangUp()
	for start(); stop.Err() == nil && s.ctx.Err() == nil; s.pace(stop) {
		if err := round(); err != nil {
			if !errors.Is(err, errGaveUp) {
				s.Breach(err.Error())
			}
			start()
		}
	}
}

func (s *solo) hangUp() {
	if s.talk != nil {
		s.talk.Close()
		s.talk = nil
	}
}

// once gives a command a new id. A lane's receipts belong to keys, so callers that share no key can use the same lanes.
func (s *solo) once(lane string, command ...string) []string {
	s.lastDate = max(s.lastDate+1, time.Now().UnixMicro())
	return append([]string{"ONCE", fmt.Sprintf("%s-%s:%d", s.prefix, lane, s.lastDate)}, command...)
}

// dial awaits the login, since a command behind one that fails would run with the load's rights.
func (s *solo) dial() (err error) {
	if s.talk, err = s.anyNode().talk(s.ctx); err != nil || s.login == nil {
		return err
	}
	replies, err := s.talk.exchange(s.login)
	if err == nil && replies[0].Kind == resp.Error {
		return errGaveUp
	}
	return err
}

// attempt sends commands through some node, and returns the last reply. That is UNKNOWN if there is none.
func (s *solo) attempt(commands ...[]string) resp.Value {
	var replies []resp.Value
	var err error
	if s.spend(1); s.oneIn(4) {
		s.hangUp()
	}
	if s.talk == nil {
		err = s.dial()
	}
	if err == nil {
		replies, err = s.talk.exchange(commands...)
	}
	if err != nil {
		replies = []resp.Value{{Kind: resp.Error, Bytes: []byte("UNKNOWN")}}
	}
	last := replies[len(replies)-1]
	if last.Kind == resp.Error {
		s.hangUp()
		wait.For(s.ctx, retryDelay)
	}
	return last
}

// codeOf is empty for a reply that is no error.
func codeOf(reply resp.Value) string {
	if reply.Kind != resp.Error {
		return ""
	}
	code, _, _ := strings.Cut(string(reply.Bytes), " ")
	return code
}

func (s *solo) insist(commands ...[]string) (resp.Value, error) {
	for tries := 0; tries < soloTries && s.ctx.Err() == nil; tries++ {
		reply := s.attempt(commands...)
		switch {
		case reply.Kind != resp.Error || strings.HasSuffix(string(reply.Bytes), notHeld):
			return reply, nil
		case slices.Contains([]string{"WRONGTYPE", "IDREUSED", "NOTAPPLIED", "DAMAGED"}, codeOf(reply)):
			return reply, fmt.Errorf("%.80q got %s", commands, reply)
		}
	}
	return resp.Value{}, errGaveUp
}
