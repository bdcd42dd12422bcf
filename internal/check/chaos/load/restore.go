package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/regrid/regrid/internal/remote"
)

const (
	// Half of the witnesses share a slot with so many idle keys that an export reads it in several pages.
	witnesses, crowdKeys = 16, 4000
	// prologue is the number of writes that a witness makes before the export.
	prologue = 20
	// coldSample is the most archived registers that are drawn for a comparison.
	coldSample = 1000
)

// Restore has export called while witnesses write, and then restore, which must import that backup into another cluster.
// There, each witness's keys must be as they were at one moment of the export, and idle keys as they were throughout.
func (l *Load) Restore(ctx context.Context, export func() error, restore func() (remote.Target, error)) error {
	source, crowded := &solo{caller: l.newCaller(ctx, fmt.Sprint("x", l.nextKey.Add(1), "."), 0)}, l.prefix+":{crowd}:"
	defer source.hangUp()
	idle, err := source.idleKeys(crowded)
	if err != nil {
		return err
	}
	diaries, err := l.witnessDuring(ctx, crowded, export)
	if err != nil {
		return err
	}
	target, err := restore()
	if err != nil {
		return err
	}
	reader := &solo{caller: New(Config{Target: target}).newCaller(ctx, "x", 0)}
	defer reader.hangUp()
	for _, d := range idle {
		reply, err := reader.insist(d.command)
		if err != nil {
			return err
		}
		l.judgeRestored(slices.Equal(wordsOf(reply), d.want), "a restore has changed idle keys: %.60q got %.100s, not %.100s", d.command[:2], reply, fmt.Sprint(d.want))
	}
	for _, d := range diaries {
		found, err := d.restored(reader)
		if err != nil {
			return err
		}
		l.judgeRestored(d.states[sha256.Sum256([]byte(found))], "a restore has a state of no moment of its export: %.400s", found)
	}
	return nil
}

func (l *Load) judgeRestored(right bool, format string, args ...any) {
	if l.compared.Add(1); !right {
		l.Breach(fmt.Sprintf(format, args...))
	}
}

// idleKeys fills the crowded slot. It returns reads of those keys and of cold registers, with their replies.
func (s *solo) idleKeys(crowded string) (reads []expectation, _ error) {
	const batch = 500
	for first := 0; first < crowdKeys; first += batch {
		write, read := []string{"MSET"}, expectation{command: []string{"MGET"}}
		for i := first; i < first+batch; i++ {
			key, value := fmt.Sprint(crowded, "idle", i), fmt.Sprint(i, padding)
			write, read.command, read.want = append(write, key, value), append(read.command, key), append(read.want, value)
		}
		if _, err := s.insist(write); err != nil {
			return nil, err
		}
		reads = append(reads, read)
	}
	for range coldSample {
		r := s.archive.take(s.rng)
		if r == nil || r.class == coldClass && !s.conclude(r) {
			break
		}
		defer s.archive.put(r)
		if state := r.carry.State; r.class == coldClass && len(r.carry.Open) == 0 {
			read := expectation{command: []string{"REG.GET", r.key}, want: []string{"0"}}
			if state.Present {
				read.want = []string{fmt.Sprint(state.Version), fmt.Sprint(state.Value)}
			}
			reads = append(reads, read)
		}
	}
	return reads, nil
}

// diary has the hashes of the states that a witness went through.
type diary struct {
	witness
	states map[[sha256.Size]byte]bool
}

// witnessDuring leaves out each witness that has lost track of its state.
func (l *Load) witnessDuring(ctx context.Context, crowded string, export func() error) ([]diary, error) {
	exporting, stop := context.WithCancel(ctx)
	var ready, done sync.WaitGroup
	diaries := make([]diary, witnesses)
	for i := range diaries {
		start := l.newTag("witness")
		if i < witnesses/2 {
			start = fmt.Sprint(crowded, l.nextKey.Add(1), ":")
		}
		d := &diaries[i]
		*d = diary{l.newCaller(ctx, "w", i).newWitness(i, start), map[[sha256.Size]byte]bool{}}
		ready.Add(1)
		done.Go(func() {
			err := d.keep(exporting, ready.Done)
			if err != nil {
				d.states = nil
			}
			if err != nil && !errors.Is(err, errGaveUp) {
				l.Breach(err.Error())
			}
		})
	}
	ready.Wait()
	err := export()
	stop()
	done.Wait()
	return slices.DeleteFunc(diaries, func(d diary) bool { return d.states == nil }), err
}

func (d *diary) keep(stop context.Context, ready func()) (err error) {
	defer d.hangUp()
	for i := 0; i < prologue && err == nil; i++ {
		err = d.change()
	}
	for ready(); err == nil; err = d.change() {
		if d.states[sha256.Sum256([]byte(d.state()))] = true; stop.Err() != nil {
			break
		}
	}
	return err
}
