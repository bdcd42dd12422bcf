package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/table"
)

// acking returns an id of the form ack~lane@micros, of the present time.
func (o *owner) acking(lane any) string { return fmt.Sprintf("ack~%v@%d", lane, o.env.Wall) }

// elsewhere shows the owner an id that is meant for another key.
func (o *owner) elsewhere(id string) {
	var other Register
	other.Open(Stored{Key: []byte("other")}, o.env)
	other.Apply(o.encode("ONCE", id, "INCR", "other"), nil)
}

func (o *owner) expectReceipts(want int) {
	o.tb.Helper()
	if got := o.receipts(); got != want {
		o.tb.Fatalf("%d receipts are held, want %d", got, want)
	}
}

// fenced returns an owner that has run the id first and dropped its receipt.
func fenced(t *testing.T) (o *owner, first string) {
	o = newOwner(t)
	first = o.acking("a")
	o.expect(`ONCE ` + first + ` INCR k -> 1`)
	o.pass(time.Second)
	o.elsewhere(o.acking("a"))
	o.expect(`ONCE ` + o.acking("b") + ` INCR k -> 2`)
	o.expectReceipts(1)
	return o, first
}

func TestLateDuplicateMeetsTheFence(t *testing.T) {
	o, first := fenced(t)
	o.expect(`ONCE ` + first + ` INCR k -> -IDEXPIRED`)
	o.failOver()
	refusal := fmt.Sprint("-", lanes.Fenced, startWall)
	o.expect(`ONCE `+first+` INCR k -> `+refusal, `GET k -> "2"`)
}

func TestOvertakenIDIsRefusedForGood(t *testing.T) {
	o, _ := fenced(t)
	slow := fmt.Sprint("ack~slow@", startWall-5_000_000)
	o.open()
	write := o.encode("ONCE", slow, "INCR", "k")
	reply := o.register.Apply(write, nil)
	if fence, ok := op.Fenced(reply); !ok || fence != startWall || Unsure(reply) || o.register.Fresh(write) {
		t.Fatalf("the reply is %q", reply)
	}
	o.expect(
		`REG.RESOLVE k `+slow+` -> -NOTAPPLIED`,
		fmt.Sprintf(`ONCE ack~slow@%d INCR k -> 3`, startWall+1),
		fmt.Sprintf(`ONCE other:%d INCR k -> 4`, startWall-5_000_000), // the fence is not for this form
	)
}

func TestBothSpellingsAreOneID(t *testing.T) {
	for _, between := range []int{0, 1, 50} {
		o := newOwner(t)
		busy := func(rounds int) {
			for range rounds {
				o.seal()
				o.pass(time.Microsecond)
				o.open()
				for lane := range 5 {
					o.apply("ONCE", o.acking(lane), "INCRBY", "k", "0")
				}
			}
		}
		o.open()
		busy(100)
		o.check("first", o.apply("ONCE", o.id("ack~a"), "INCR", "k"), "1")
		late := o.acking("a")
		busy(between)
		o.check("late", o.apply("ONCE", late, "INCR", "k"), "1")
	}
}

// A change of the head alone leaves the owner's cache in place if it is lost.
func TestLostChangeSupersedesNothing(t *testing.T) {
	o := newOwner(t)
	first := o.acking(0)
	o.open()
	for lane := range 5 {
		o.apply("ONCE", o.acking(lane), "INCR", "k")
	}
	o.seal()
	chosen := slices.Clone(o.stored().Head)
	for lane := range 5 {
		o.change = table.Change{Head: chosen}
		o.propose()
		o.pass(time.Millisecond)
		o.expect(`ONCE ` + o.acking(lane) + ` INCR k -> 6`)
	}
	o.failOver()
	o.expect(`ONCE ` + first + ` INCR k -> 1`)
}

func TestUnacknowledgedReceiptLastsTheWindow(t *testing.T) {
	o := newOwner(t)
	repeat := `ONCE ` + o.acking("lost") + ` INCR k -> `
	o.expect(repeat + `1`)
	for i := range window / time.Second {
		o.pass(time.Second)
		for lane := range 20 {
			o.do("ONCE", o.acking(lane), "INCR", "k")
		}
		if i%50 == 0 {
			o.failOver()
		}
		o.expect(repeat + `1`)
	}
	if o.receipts() > 60 {
		t.Fatalf("%d receipts are held", o.receipts())
	}
	o.pass(2 * time.Second)
	o.do("ONCE", o.acking("b"), "INCR", "k")
	o.expect(repeat + `-IDEXPIRED`)
}

func TestFenceOutlivesTheRecord(t *testing.T) {
	o := newOwner(t)
	first := o.acking("a")
	o.expect(`ONCE ` + first + ` INCR k -> 1`)
	o.pass(time.Second)
	o.elsewhere(o.acking("a"))
	o.expect(fmt.Sprintf(`ONCE ack~slow@%d DEL k -> 1`, startWall-1), `INCR k -> 1`, `DEL k -> 1`)
	o.expectReceipts(1)
	o.pass(window)
	o.tidy()
	if o.env.BaseHorizon != 0 {
		t.Fatal("the slot's horizon has risen within the window")
	}
	o.pass(window)
	o.tidy()
	if o.stored().Head != nil {
		t.Fatal("the record should be gone")
	}
	o.failOver()
	o.expect(`ONCE ` + first + ` INCR k -> -IDEXPIRED`)
}

func TestOneWrongClockDoesNotLiftTheFence(t *testing.T) {
	for name, skew := range map[string]struct{ client, owner int64 }{"client": {client: 20e6}, "owner": {owner: 3600e6}} {
		o := newOwner(t)
		o.env.Wall += skew.owner
		for i := range int64(100) {
			o.pass(10 * time.Millisecond)
			now := o.env.Wall - skew.owner
			o.do("ONCE", fmt.Sprint("ack~a", i%2, "@", now+skew.client), "INCR", "k")
			o.elsewhere(fmt.Sprint("ack~a", i%2, "@", now+skew.client+1))
			o.check(name, o.do("ONCE", fmt.Sprint("ack~b@", now-50e3), "INCR", "k"), fmt.Sprint(2*i+2))
		}
	}
}

func TestReceiptsFollowLanesAndNotTheRate(t *testing.T) {
	const callers, perMilli = 1000, 50
	for _, test := range []struct {
		alsoElsewhere bool
		most          int
	}{{false, 3 * callers}, {true, 2 * perMilli * int((packGrace+tick)/time.Millisecond)}} {
		o, lane := newOwner(t), counting(callers)
		for range 2000 {
			o.pass(time.Millisecond)
			o.open()
			for range perMilli {
				o.apply("ONCE", o.acking(lane()), "INCR", "k")
			}
			o.seal()
			for i := 0; test.alsoElsewhere && i < callers && o.served%(10*time.Millisecond) == 0; i++ {
				id, _ := op.ParseID([]byte(o.acking(i)))
				o.env.Lanes.note(laneOf(&id), id.Time+1, 0)
			}
		}
		if o.receipts() > test.most {
			t.Fatalf("%+v: %d receipts are held", test, o.receipts())
		}
		o.check("sum", o.do("GET", "k"), `"100000"`)
		if cacheOf(o.stored().Parts).index != nil {
			t.Fatal("new ids should need no index")
		}
	}
}

// caller is a lane that keeps its promise. It adds one to the register, over a
// network that loses, delays and repeats requests and loses replies.
type caller struct {
	name       string
	skew, last int64
	// id is awaited, unless it is empty. ran is its reply, if it has run.
	id, ran string
	since   time.Duration
	// ended is set once the lane has been given up. Its id then comes in both spellings.
	ended bool
}

type crowd struct {
	*owner
	random  *rand.Rand
	callers []*caller
	// ended has the ids that are no longer awaited, and lost those of them that were given up.
	ended     []string
	lost      []caller
	sum       int
	ownerSkew int64
}

func TestAcknowledgementsAgainstModel(t *testing.T) {
	for seed := range uint64(36) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &crowd{owner: newOwner(t), random: rand.New(rand.NewPCG(seed, 1))}
			c.env.Window = 20 * time.Second
			skews := [][]int64{{0}, {0, 0, 0, 4e6}, {-3e6, 0, 1e3, -2e5}}[seed%3]
			for i := range []int{2, 9, 60, 900}[seed%4] {
				c.callers = append(c.callers, &caller{name: fmt.Sprint(i, "/"), skew: skews[i%len(skews)]})
			}
			for range 600 {
				c.round()
				(&model{owner: c.owner}).checkTotals()
				c.disturb()
			}
		})
	}
}

func (c *crowd) round() {
	c.open()
	for range c.random.IntN([]int{3, 12, 200}[c.random.IntN(3)]) {
		c.pass(time.Microsecond)
		switch who := c.callers[c.random.IntN(len(c.callers))]; {
		case len(c.ended) > 0 && c.random.IntN(5) == 0:
			c.apply("ONCE", c.ended[len(c.ended)-1-c.random.IntN(1+c.random.IntN(len(c.ended)))], "INCR", "k")
		case len(c.lost) > 0 && c.random.IntN(20) == 0:
			c.attempt(&c.lost[c.random.IntN(len(c.lost))])
		case who.id != "":
			c.pursue(who)
		default:
			who.last = max(who.last+1, c.env.Wall-c.ownerSkew+who.skew)
			who.id, who.ran, who.since = fmt.Sprint(lanes.Prefix, who.name, "@", who.last), "", c.served
			if c.random.IntN(3) == 0 {
				c.elsewhere(who.id)
				who.id = ""
			} else if c.random.IntN(4) > 0 {
				c.pursue(who)
			}
		}
	}
	c.seal()
	if got := c.do("INCRBY", "k", "0"); got != strconv.Itoa(c.sum) {
		c.tb.Fatalf("the sum is %s, want %d", got, c.sum)
	}
}

func (c *crowd) pursue(who *caller) {
	reply := c.attempt(who)
	switch answered := !strings.HasPrefix(reply, "-"+op.IDAhead.Error()) && !strings.HasPrefix(reply, "-IDEXPIRED"); {
	case answered && c.random.IntN(8) > 0:
		c.ended, who.id = append(c.ended, who.id), ""
	case c.random.IntN(10) == 0:
		lost := *who
		lost.ended = true
		c.lost = append(c.lost, lost)
		who.name, who.id = fmt.Sprint(c.random.Uint64()), ""
	}
}

// attempt sends or resolves an id whose lane has not moved on. The reply must be true.
func (c *crowd) attempt(who *caller) string {
	id := who.id
	if who.ended && c.random.IntN(2) == 0 {
		id = strings.Replace(id, "@", ":", 1)
	}
	words := []string{"ONCE", id, "INCR", "k"}
	if c.random.IntN(10) == 0 {
		words = []string{"REG.RESOLVE", "k", id}
	}
	switch reply := c.apply(words...); {
	case strings.HasPrefix(reply, "-IDEXPIRED") && (who.ran == "" || c.served-who.since > c.env.Window):
		return reply
	case strings.HasPrefix(reply, "-"+op.IDAhead.Error()) && (who.ran == "" || who.ran == "-NOTAPPLIED"):
		return reply
	case who.ran == "-NOTAPPLIED" && reply[0] == '-':
		return reply
	case who.ran != "":
		c.check(who.id, reply, who.ran)
	case strings.HasPrefix(reply, "-NOTAPPLIED"):
		who.ran = "-NOTAPPLIED"
	default:
		c.sum++
		who.ran = strconv.Itoa(c.sum)
		c.check(who.id, reply, who.ran)
	}
	return who.ran
}

func (c *crowd) disturb() {
	c.pass(time.Duration(c.random.IntN(150)) * time.Millisecond)
	switch c.random.IntN(80) {
	case 0, 1:
		c.failOver()
	case 2: // an owner that is short of room for lanes
		c.env.Lanes = crampedLanes(1 + c.random.IntN(3))
	case 3:
		skew := []int64{0, 0, -6e6, 3600e6}[c.random.IntN(4)]
		c.env.Wall, c.ownerSkew = c.env.Wall+skew-c.ownerSkew, skew
	case 4:
		c.pass(time.Duration(c.random.Int64N(int64(c.env.Window) * 3 / 2)))
	case 5:
		c.passUnserved(c.env.Window)
	case 6: // a working copy that is abandoned
		c.open()
		c.register.Tidy()
		c.apply("ONCE", c.acking("abandoned"), "INCR", "k")
	case 7, 8, 9:
		c.tidy()
	case 10, 11:
		c.do("ONCE", c.id(c.random.Uint64()), "INCRBY", "k", "0")
	}
}

// Members that take only deletes would refuse the state, and stop the slot.
func TestAFenceLeavesNoReceiptWhereOnlyDeletesMayWrite(t *testing.T) {
	for level, want := range map[ceiling.Level]string{ceiling.Scarce: "-NOTAPPLIED", ceiling.DeletesOnly: "-TRYAGAIN", ceiling.Reached: "-TRYAGAIN"} {
		o, _ := fenced(t)
		o.fill(level)
		o.expect(fmt.Sprint(`ONCE ack~slow@`, startWall, ` DEL k -> `, want))
		if o.register.Changed() != (want == "-NOTAPPLIED") {
			t.Errorf("at level %d the register has changed: %t", level, o.register.Changed())
		}
	}
}

// On a full node a fast machine's receipts go, since the other clock may be the slow one.
func TestAFastMachineShutsOutNoIDOfOtherKeysOnAFullNode(t *testing.T) {
	for name, id := range map[string]func(*owner) string{
		"by a fence":   func(o *owner) string { return o.acking("fast") },
		"by a horizon": func(o *owner) string { return o.id("fast") },
	} {
		o := newOwner(t)
		o.expect(`SET k 1 -> OK`)
		mend := o.disagree(time.Hour)
		remove := `ONCE ` + id(o) + ` DEL k`
		o.expect(remove + ` -> 1`)
		o.fill(ceiling.Full)
		for _, wait := range []time.Duration{time.Second, 2 * window} {
			o.pass(wait)
			o.elsewhere(o.acking("fast"))
			o.tidy()
		}
		o.expectReceipts(0)
		mend()
		if o.tidy(); max(o.env.BaseFence, o.env.BaseHorizon) > o.env.Wall {
			t.Errorf("%s, the slot refuses right ids for %d s", name, (max(o.env.BaseFence, o.env.BaseHorizon)-o.env.Wall)/1e6)
		} else if due := Due(o.stored(), o.env); due > window {
			t.Errorf("%s, the record is looked at again in %v", name, due)
		}
		o.pass(time.Hour)
		if o.tidy(); o.stored().Head != nil {
			t.Errorf("%s, the record outlasts its ids", name)
		}
		o.expect(remove + ` -> -IDEXPIRED`)
	}
}

func TestADeletedKeyLeavesItsFenceToTheSlotWhenRoomIsShort(t *testing.T) {
	o := newOwner(t)
	remove, unknown := `ONCE `+o.acking("a")+` DEL k -> `, o.id(lanes.Prefix+"lost")
	o.expect(`SET k 1 -> OK`, remove+`1`)
	o.pass(time.Second)
	o.fill(ceiling.Reached)
	o.tidy()
	o.expect(remove + `1`) // Its lane has not gone on.
	o.elsewhere(o.acking("a"))
	o.fill(ceiling.Roomy)
	o.tidy()
	o.expectReceipts(1)
	o.fill(ceiling.Reached)
	if o.tidy(); o.stored().Head != nil {
		t.Fatal("the record should be gone")
	}
	o.failOver()
	o.fill(ceiling.Roomy)
	o.expect(`SET k 2 -> OK`, remove+fmt.Sprint("-", lanes.Fenced, startWall), `ONCE `+unknown+` INCR k -> 3`, fmt.Sprint(`ONCE plain@`, startWall, ` INCR k -> 4`))
}

func TestSingleUseIDsKeepNoLaneReceiptAlive(t *testing.T) {
	for _, prefix := range []string{"", lanes.Prefix} {
		const rounds, perRound, singles = 1500, 64, 2
		o := newOwner(t)
		single := func(round, i int) string {
			return fmt.Sprintf("%012x70008000%012x", startWall/1000+int64(round), i)
		}
		for round := range rounds {
			o.open()
			for i := range perRound {
				id := fmt.Sprint(prefix, i, "@", o.env.Wall)
				if i%(perRound/singles) == 0 {
					id = single(round, i)
				}
				o.apply("ONCE", id, "INCR", "k")
			}
			o.seal()
			o.pass(time.Millisecond)
		}
		if held := o.receipts(); held > rounds*singles+8*perRound {
			t.Errorf("lanes named %q: %d receipts are held", prefix, held)
		}
		o.failOver()
		for round := range rounds {
			o.expect(fmt.Sprint(`ONCE `, single(round, 0), ` INCR k -> `, round*perRound+1))
		}
	}
}

// The lane's two ids belong in different packs, in the reverse of their order.
func TestSortingReceiptsHidesNone(t *testing.T) {
	o := newOwner(t)
	o.open()
	for lane := range 2 * fewestSorted {
		o.apply("ONCE", o.acking(lane), "INCRBY", "k", "0")
	}
	last := fmt.Sprint(lanes.Prefix, "0:", startWall+1)
	o.apply("ONCE", last, "INCR", "k")
	o.apply("ONCE", fmt.Sprint(lanes.Prefix, "1@", startWall+2), "INCRBY", "k", "0")
	o.seal()
	o.failOver()
	o.expect(`ONCE ` + last + ` INCR k -> 1`)
}
