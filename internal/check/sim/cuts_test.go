package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

func TestACutShowsTheMomentAtWhichItBegan(t *testing.T) {
	brief := op.Op{Code: op.Set, Value: bytes.Repeat([]byte("old"), 20_000), Expiry: op.ExpireIn, Millis: 1000}
	for name, meanwhile := range map[string]func(w *world, token uint64){
		"renewed": func(w *world, token uint64) {
			w.writeEach(op.Op{Code: op.Get}, "lease", "bound")
			w.write("lease", op.Op{Code: op.Renew, Token: token, Millis: 600_000})
			w.writeEach(setForAnHour, "brief", "plain")
			w.runFor(5 * time.Second)
		},
		"released":              func(w *world, token uint64) { w.write("lease", op.Op{Code: op.Release, Token: token}) },
		"expired and collected": func(w *world, _ uint64) { w.runFor(20 * time.Second) },
		"written one by one": func(w *world, _ uint64) {
			w.write("plain", addOne)
			w.write("new", addOne)
			w.write("bound", op.Op{Code: op.Delete})
			w.write("brief", op.Op{Code: op.Patch, Value: []byte("new")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 3, 0, func(p *profile) { p.limits.PageRecords = 1 }, func(w *world) {
				token := w.bind(1000, "bound", "bound too")
				w.write("brief", brief)
				w.write("plain", addOne)
				got, err := w.readUnderCut(sync.OnceFunc(func() { meanwhile(w, token) }))
				if want := "[bound too=v bound=v brief=old lease=me plain=1]"; fmt.Sprint(got) != want || err != nil {
					w.failf("the backup has %v, not %s: %w", got, want, err)
				}
				w.runFor(70 * time.Second)
				w.expectStored(w.follower().core.Stats().Records, w.follower().core.Stats().LiveBytes)
			})
		})
	}
}

// beginCutAs returns zero if the user must wait.
func (w *world) beginCutAs(user string) (id uint64) {
	var begin op.Op
	begin.Decode(op.AppendBeginCut(nil, user))
	reply := w.tryIn(0, w.owner(), "", engine.Read, begin)
	if string(reply.Text) == op.NoRoomForCut {
		return 0
	}
	return uint64(reply.Items[0].Int)
}

func (w *world) cutLasts(id uint64) bool {
	return !errors.Is(w.tryIn(0, w.owner(), "", engine.Read, op.Op{Code: op.Get, Shape: op.Dump, Token: id}).Err(), op.CutEnded)
}

func TestAFifthCutWaitsAndHoldsUpNoOtherUser(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		first := w.beginCutAs("team")
		for i := range 8 {
			if id := w.beginCutAs("team"); (id == 0) != (i >= 3) || !w.cutLasts(first) {
				w.failf("cut %d has the id %d, or has ended the first", i+2, id)
			}
		}
		if w.beginCutAs("operator") == 0 {
			w.failf("one user's cuts shut another's out")
		}
		if w.runFor(70 * time.Second); w.beginCutAs("team") == 0 {
			w.failf("abandoned cuts keep their places")
		}
	})
}

func TestCutsShareOneBoundAndTheLargestUserGivesWay(t *testing.T) {
	tell(t, 3, 0, func(w *world) {
		rewrite := func(letter string, names ...string) {
			for _, name := range names {
				w.doIn(0, w.owner(), name, engine.Write, op.Op{Code: op.Set, Value: []byte(strings.Repeat(letter, 4000))})
			}
		}
		names := manyNames(6)
		rewrite("a", names...)
		w.owner().memory = engine.Memory{Full: 1, Brim: 1 << 30}
		w.runFor(time.Second)
		modest, greedy := w.beginCutAs("operator"), make([]uint64, 4)
		for i := range greedy {
			greedy[i] = w.beginCutAs("team")
		}
		rewrite("b", names...) // Two copies of those fit a full node's 64 KiB, and three do not.
		left := slices.DeleteFunc(greedy, func(id uint64) bool { return !w.cutLasts(id) })
		if len(left) != 1 || !w.cutLasts(modest) {
			w.failf("%d of one user's four cuts are left, and not one; the other user's is left: %t", len(left), w.cutLasts(modest))
		}
	})
}
