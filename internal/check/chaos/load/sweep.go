package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/wait"
)

const (
	sweepers  = 2
	sweepKeys = 8
	// sweepRest comes before each delete, so that it is mostly a delete that meets a new fault.
	sweepRest = 100 * time.Millisecond
	// sweepTries bounds the attempts at one command. An id can stay refused, as under wrong clocks.
	sweepTries = 200
)

// sweeper checks DEL and MGET of many keys. It alone writes its keys, so it knows what each must hold. It deletes them
// all under one id, and between the attempts makes again those that have gone: no repeat may delete such a key, or miss another.
type sweeper struct {
	*caller
	keys []string
	// remade says which keys were set again after their delete.
	remade []bool
}

var errGaveUp = errors.New("no attempt was answered")

func (c *caller) sweep(stop context.Context) {
	for s := (sweeper{caller: c}); stop.Err() == nil && c.ctx.Err() == nil; {
		for len(s.keys) < sweepKeys {
			s.keys = append(s.keys, c.newKey(&class{name: "sweep"}))
		}
		err := s.round()
		if err == nil {
			c.sweeps.Add(1)
			continue
		}
		if !errors.Is(err, errGaveUp) {
			c.Breach(fmt.Sprintf("deleting %s: %v", s.keys, err))
		}
		s.keys = nil // A write to them may yet take effect.
	}
}

func (s *sweeper) round() error {
	s.remade = make([]bool, len(s.keys))
	for _, key := range s.keys {
		if _, err := s.insist(s.once("set", "SET", key, "first")...); err != nil {
			return err
		}
	}
	wait.For(s.ctx, sweepRest)
	del := s.once("del", slices.Concat([]string{"DEL"}, s.keys, s.keys[:1])...)
	// The last repeat follows a result, so that rounds without a fault have one too.
	for results, tries, mayHaveRun := 0, 0, false; results < 2; tries++ {
		reply, err := s.attempt(del...)
		text, refused := errors.AsType[control.Refusal](err)
		mayHaveRun = mayHaveRun || !refused || strings.HasPrefix(string(text), "UNKNOWN")
		switch {
		case tries == sweepTries || s.ctx.Err() != nil:
			return errGaveUp
		case err != nil:
		case reply.Kind != resp.Integer || reply.Int != sweepKeys:
			return fmt.Errorf("DEL gave %.50s", reply)
		default:
			results++
		}
		if err := s.inspect(mayHaveRun, results > 0); err != nil {
			return err
		}
	}
	return nil
}

// inspect reads the keys after an attempt, and makes some of those that have gone again.
func (s *sweeper) inspect(mayHaveRun, hasRun bool) error {
	reply, err := s.insist(append([]string{"MGET"}, s.keys...)...)
	if err != nil {
		return err
	}
	if len(reply.Elems) != len(s.keys) {
		return fmt.Errorf("MGET gave %.200s", reply)
	}
	for i, value := range reply.Elems {
		switch gone := value.Kind == resp.Null; {
		case s.remade[i] && string(value.Bytes) != "again":
			return fmt.Errorf("%s was made again, and is now %.50s", s.keys[i], value)
		case !s.remade[i] && !gone && (hasRun || string(value.Bytes) != "first"):
			return fmt.Errorf("%s is left as %.50s", s.keys[i], value)
		case gone && !mayHaveRun:
			return fmt.Errorf("%s has gone, though every attempt was refused", s.keys[i])
		case gone && s.oneIn(2):
			s.remade[i] = true
			if _, err := s.insist(s.once("set", "SET", s.keys[i], "again")...); err != nil {
				return err
			}
		}
	}
	return nil
}

// once gives a command a new id. A lane's receipts belong to keys, so all sweepers can use the same lanes.
func (s *sweeper) once(lane string, command ...string) []string {
	s.lastDate = max(s.lastDate+1, time.Now().UnixMicro())
	return append([]string{"ONCE", fmt.Sprintf("%s-%s:%d", s.prefix, lane, s.lastDate)}, command...)
}

func (s *sweeper) attempt(command ...string) (resp.Value, error) {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	reply, err := s.config.Target.Do(ctx, s.anyNode().addr, command...)
	if err != nil {
		wait.For(s.ctx, retryDelay)
	}
	return reply, err
}

func (s *sweeper) insist(command ...string) (resp.Value, error) {
	for tries := 0; tries < sweepTries && s.ctx.Err() == nil; tries++ {
		if reply, err := s.attempt(command...); err == nil {
			return reply, nil
		}
	}
	return resp.Value{}, errGaveUp
}
