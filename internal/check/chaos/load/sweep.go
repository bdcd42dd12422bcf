package load

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

const (
	sweepers  = 2
	sweepKeys = 8
	// sweepRest comes before each delete, so that it is mostly a delete that meets a new fault.
	sweepRest = 100 * time.Millisecond
)

// sweeper checks DEL and MGET of many keys. It alone writes its keys, so it knows what each must hold. It deletes them
// all under one id, and between the attempts makes again those that have gone: no repeat may delete such a key, or miss another.
type sweeper struct {
	solo
	keys []string
	// remade says which keys were set again after their delete.
	remade []bool
}

func (c *caller) sweep(stop context.Context) {
	s := sweeper{solo: solo{caller: c}, keys: make([]string, sweepKeys)}
	s.repeat(stop, func() {
		for i := range s.keys {
			s.keys[i] = c.newKey(&class{name: "sweep"})
		}
	}, func() error {
		if err := s.round(); err != nil {
			return fmt.Errorf("deleting %s: %w", s.keys, err)
		}
		c.sweeps.Add(1)
		c.due = 0 // Its rest is its pace.
		return nil
	})
}

func (s *sweeper) round() error {
	s.remade = make([]bool, len(s.keys))
	for _, key := range s.keys {
		if _, err := s.insist(s.once("set", "SET", key, "first")); err != nil {
			return err
		}
	}
	wait.For(s.ctx, sweepRest)
	del := s.once("del", slices.Concat([]string{"DEL"}, s.keys, s.keys[:1])...)
	// The last repeat follows a result, so that rounds without a fault have one too.
	for results, tries, mayHaveRun := 0, 0, false; results < 2; tries++ {
		s.hangUp() // so that each attempt draws its node
		reply := s.attempt(del)
		refused := reply.Kind == resp.Error
		mayHaveRun = mayHaveRun || !refused || strings.HasPrefix(string(reply.Bytes), "UNKNOWN")
		switch {
		case tries == soloTries || s.ctx.Err() != nil:
			return errGaveUp
		case refused:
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
	reply, err := s.insist(append([]string{"MGET"}, s.keys...))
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
			if _, err := s.insist(s.once("set", "SET", s.keys[i], "again")); err != nil {
				return err
			}
		}
	}
	return nil
}
