package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/resp"
)

const (
	// ballastSize takes few round trips to fill a node, and passes its limit by little.
	ballastSize = 4 * largeSize
	// stockpiles is the number of slots in which a filler frees room.
	stockpiles = 8
	// A delete is wrongly refused if it gets so many OOMs in a row. One may come from a moment in which the limit was lower.
	wrongRefusals = 3
)

// Brim describes a limit on memory that the load's keys are about to meet.
type Brim struct {
	// Within is more bytes than can possibly fit.
	Within int
	// Hold is called once growth is refused.
	Hold func() error
	// FarOver reports whether the memory may be so far over the limit that it has no room for receipts.
	FarOver func() bool
}

// filler checks what a cluster does at a limit on memory.
type filler struct {
	solo
	Brim
	// ballast starts the keys that take the room. There are so many of them.
	ballast string
	stored  int
}

// Fill stores values until they are refused. Reads, deletes and pops must then go on, and nothing may be evicted.
// At the end it deletes those values. The caller must cover it with the spell Full.
func (l *Load) Fill(ctx context.Context, brim Brim) error {
	f := filler{solo: solo{caller: l.newCaller(ctx, "f", 0)}, Brim: brim, ballast: fmt.Sprintf("%s:ballast:%d:", l.prefix, l.nextKey.Add(1))}
	defer f.hangUp()
	var frees []expectation
	for range stockpiles {
		more, err := f.stock(l.newTag("stock"))
		if err != nil && !errors.Is(err, errGaveUp) {
			return err
		}
		frees = append(frees, more...)
	}
	for _, e := range frees {
		if err := f.free(e); err != nil {
			return err
		}
	}
	for _, step := range []func() error{f.topUp, f.Hold, f.empty} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// stock writes keys that start so, and returns the commands that free them.
func (f *filler) stock(start string) ([]expectation, error) {
	a, b, c, queue, absent := start+"a", start+"b", start+"c", start+"queue", start+"absent"
	add, jobs := []string{"ZADD", queue}, []string(nil)
	for i := range 100 {
		job, due := fmt.Sprint("job", i), fmt.Sprint(1_800_000_000+i, ".015625")
		add, jobs = append(add, due, job), append(jobs, job, due)
	}
	for _, command := range [][]string{add, {"MSET", a, padding, b, padding, c, padding}} {
		if _, err := f.insist(f.once("stock", command...)); err != nil {
			return nil, err
		}
	}
	return []expectation{
		{[]string{"DEL", a}, []string{"1"}},
		{[]string{"DEL", absent, b, c}, []string{"2"}},
		{[]string{"ZPOPMIN", queue, "50"}, jobs[:100]},
	}, nil
}

// decide repeats a command until it gets a result or OOM.
func (f *filler) decide(command ...string) (reply resp.Value, _ error) {
	for f.ctx.Err() == nil {
		if reply = f.attempt(command); reply.Kind != resp.Error || codeOf(reply) == "OOM" {
			return reply, nil
		}
	}
	return reply, fmt.Errorf("at a limit on memory, %.60q got only errors such as %s", command, reply)
}

func ballastValue(number int) string {
	return strings.Repeat(string(render(int64(number))), ballastSize/largeSize)
}

func (f *filler) topUp() error {
	for ; f.stored*ballastSize < f.Within; f.stored++ {
		reply, err := f.decide("SET", fmt.Sprint(f.ballast, f.stored), ballastValue(f.stored))
		if err != nil || reply.Kind == resp.Error {
			return err
		}
	}
	return fmt.Errorf("the limit on memory does not hold: %d bytes were stored", f.Within)
}

// free sends a command under an id, at the limit.
func (f *filler) free(e expectation) error {
	var command []string
	for refusals := 1; ; refusals++ {
		if err := f.topUp(); err != nil {
			return err
		}
		if command == nil { // The first filling may outlast the retry window.
			command = f.once("free", e.command...)
		}
		reply, err := f.decide(command...)
		switch {
		case err != nil:
			return err
		case slices.Equal(wordsOf(reply), e.want):
			f.whileFull.Add(1)
			return nil
		case reply.Kind == resp.Error && f.FarOver():
			return nil
		case reply.Kind != resp.Error || refusals == wrongRefusals:
			return fmt.Errorf("at a limit on memory, %q got %.200s", e.command, reply)
		}
	}
}

// empty reads and deletes the ballast. A delete without an id must work however full the memory is.
func (f *filler) empty() error {
	for i := range f.stored {
		for _, name := range []string{"GET", "DEL"} {
			reply, err := f.decide(name, fmt.Sprint(f.ballast, i))
			if err != nil {
				return err
			}
			if reply.Kind == resp.Error || name == "GET" && string(reply.Bytes) != ballastValue(i) {
				return fmt.Errorf("at a limit on memory, %q of %s%d got %.100s", name, f.ballast, i, reply)
			}
		}
		f.whileFull.Add(1)
	}
	return nil
}
