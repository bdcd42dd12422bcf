package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/wire"
)

func TestFollowersKeepUpThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		if _, err := Run(seed, Options{Followers: true, Tags: seed%2 == 0}); err != nil {
			t.Fatal(err)
		}
	}
}

// tellOfFollower plays a story about a follower of "z" that has been shown "z1", through a node that is no member.
func tellOfFollower(t *testing.T, story func(f *follower)) {
	tellWith(t, 6, 0, replicas(5), func(w *world) {
		f := w.follow("z", w.strangers()[0])
		f.write("z1", op.Op{Code: op.Set, Value: []byte("v")})
		f.expect(time.Second, "z1", true)
		story(f)
	})
}

func (f *follower) write(name string, o op.Op) op.Reply {
	return f.doIn(0, f.owner(), name, engine.Write, o)
}

func (f *follower) expect(after time.Duration, name string, present bool) {
	if f.runFor(after); f.shown[name].Present != present {
		f.failf("%w: after %v, %s is shown as %+v", ErrUnsafe, after, name, f.shown[name])
	}
}

func TestAFollowerHearsNothingOfOtherKeys(t *testing.T) {
	tellOfFollower(t, func(f *follower) {
		if replies := f.messagesIn(msg.KindReply, func() {
			f.write("y", op.Op{Code: op.Set, Value: []byte("v")})
			f.runFor(20 * time.Second)
		}); replies > 0 {
			f.failf("an idle follower took %d replies", replies)
		}
		f.write("z1", op.Op{Code: op.Delete})
		f.expect(2*oneWay, "z1", false)
	})
}

func TestAFollowerSeesAnExpiryOnTime(t *testing.T) {
	tellOfFollower(t, func(f *follower) {
		for range 3 { // Tidying may come by in time once.
			f.write("z2", op.Op{Code: op.Set, Value: []byte("v"), Expiry: op.ExpireIn, Millis: 500})
			f.expect(450*time.Millisecond, "z2", true)
			f.expect(120*time.Millisecond, "z2", false)
		}
	})
}

func TestAFollowerSeesAKeyEndWithItsLease(t *testing.T) {
	tellOfFollower(t, func(f *follower) {
		for i := range 6 {
			token := uint64(f.write("lease", op.Op{Code: op.Acquire, Value: []byte("me"), Millis: 500}).Items[1].Int)
			f.write("z2", op.Op{Code: op.Set, Value: []byte("v"), Keys: wire.AppendBytes(nil, []byte("lease")), Tie: op.Bound, LeaseAt: 1, LeaseToken: token})
			f.runFor(300 * time.Millisecond)
			f.write("lease", op.Op{Code: op.Renew, Token: token, Millis: 500})
			if f.expect(300*time.Millisecond, "z2", true); i%2 == 0 {
				f.write("lease", op.Op{Code: op.Release, Token: token})
				f.expect(4*oneWay, "z2", false)
			} else {
				f.expect(280*time.Millisecond, "z2", false)
			}
		}
	})
}

func TestAnOwnerFiltersAScan(t *testing.T) {
	tellOfFollower(t, func(f *follower) {
		for _, name := range []string{"z2", "y1"} {
			f.write(name, op.Op{Code: op.Set, Value: []byte("v")})
		}
		for pattern, want := range map[string]int{"*": 3, "z*": 2, "?1": 2, "z[2-9]": 1, "x*": 0} {
			r := &engine.Request{Kind: engine.Scan, Key: append([]byte{engine.PrefixSpace}, pattern...), Op: engine.AppendScanOp(nil, 0, engine.ScanKeys)}
			f.runRequest(r)
			if page, err := engine.ParseScanReply(r.Reply, engine.ScanKeys); err != nil || len(page.Keys) != want {
				f.failf("%s gave %q: %v", pattern, page.Keys, err)
			}
		}
	})
}

// The owners have room for one costly operation in a round trip, and each page of a listing is one.
func TestNewFollowersOfManySlotsFailNoTransaction(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.slots, p.limits.CostlyWindow, p.sharding.shards = manySlots, 1, []int{1} }, func(w *world) {
		w.followed = true
		w.startFollowers()
		w.runFor(2 * oneWay)
		for range 10 {
			w.writeEach(addOne, "a", "b")
			w.writeEach(op.Op{Code: op.Set, Value: make([]byte, register.CostlyBytes)}, "c", "d") // A short one need not take turns.
		}
		w.stopFollowers()
	})
}
