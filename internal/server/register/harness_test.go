package register

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
	"github.com/regrid/regrid/internal/server/turns"
	"github.com/regrid/regrid/internal/wire"
)

const (
	window = 2 * time.Minute
	// startWall is a whole second in January 2027.
	startWall = 1_799_152_840_000_000
)

// owner drives the register "k" as a slot's owner does, on clocks of its own.
// Every change also goes, encoded, to a follower that can take over.
type owner struct {
	// sealsOld has each expiry stored without a term, as the formats before 6 did.
	sealsOld bool
	// format4 gives ids the forms that they had up to that format.
	format4        bool
	tb             testing.TB
	table          *table.Table
	slot, follower *table.Slot
	key            []byte
	register       Register
	change         table.Change
	scripts        command.Scripts
	env            Env
	mono, served   time.Duration
	ballot         table.Ballot
	opened         table.When
	memberAway     bool
	// dates stands for those of the owner and of the follower.
	dates moment.Book
	// sent is the size of the last change on the wire.
	sent int
	// alone leaves the follower out, for benchmarks.
	alone bool
}

func newOwner(tb testing.TB) *owner {
	t := &table.Table{BucketRecords: 32}
	o := &owner{
		tb: tb, table: t, key: []byte("uk"), slot: new(t.NewSlot()), follower: newSlot(),
		env: Env{Wall: startWall, Window: window, Lanes: new(Lanes), Turns: new(turns.Keeper), Random: rand.New(rand.NewPCG(1, 1))}, ballot: table.Ballot{Epoch: 1},
	}
	o.setClock()
	return o
}

// setClock follows each change of the tenure or of its clock.
func (o *owner) setClock() {
	o.env.Now, o.env.Dates = moment.Moment{Epoch: o.ballot.Epoch, Reading: o.mono}, &o.dates
}

// newOldOwner stores its expiries as the formats before 6 did.
func newOldOwner(tb testing.TB) *owner {
	o := newOwner(tb)
	o.sealsOld = true
	return o
}

// inBothFormats runs a test on heads of formats before 6, and on today's.
func inBothFormats(t *testing.T, test func(t *testing.T, newOwner func(testing.TB) *owner)) {
	t.Run("format 5", func(t *testing.T) { test(t, newOldOwner) })
	t.Run("format 6", func(t *testing.T) { test(t, newOwner) })
}

// startOver is quicker than a new owner, since it keeps the tables.
func (o *owner) startOver() {
	o.slot.Clear()
	o.follower.Clear()
	o.env, o.mono, o.served = Env{Wall: startWall, Window: window, Lanes: new(Lanes), Turns: new(turns.Keeper)}, 0, 0
	o.dates = moment.Book{}
	o.setClock()
}

func newSlot() *table.Slot { return new((&table.Table{BucketRecords: 32}).NewSlot()) }

func (o *owner) pass(d time.Duration) {
	o.passUnserved(d)
	o.served += d
}

func (o *owner) passUnserved(d time.Duration) {
	o.mono += d
	o.env.Wall += d.Microseconds()
	o.setClock()
}

func (o *owner) when() table.When {
	return table.When{Stored: o.mono, Served: uint32(o.served / tick), Exact: true}
}

func (o *owner) stored() Stored {
	s := Stored{Key: o.key[1:]}
	if record := o.slot.Get(o.key); record.Live() {
		then := record.When()
		s.Head, s.Parts = record.Head(), o.slot.Parts(record)
		s.Age, s.AgeLost = o.mono-then.Stored, !then.Exact
		s.FirstBallot = record.FirstBallot()
		s.Served = time.Duration(o.when().Served-then.Served) * tick
	}
	return s
}

func (o *owner) nextID() table.Ballot {
	o.ballot.Seq++
	return o.ballot
}

func (o *owner) open() {
	if !o.memberAway && !o.alone {
		o.dates.Settle(o.mono, o.env.Wall-o.env.MayLead)
	}
	o.opened = o.when()
	o.register.Open(o.stored(), o.env)
}

func (o *owner) seal() {
	if !o.register.Changed() {
		return
	}
	o.change.Reset()
	if e := &o.register.expiry; o.sealsOld {
		e.term, e.prior = term{}, term{}
	}
	o.register.Seal(&o.change, o.nextID)
	soonest := o.register.SoonestDue()
	o.propose()
	if !o.alone && !o.sealsOld {
		o.checkSoonestDue(soonest)
	}
}

// checkSoonestDue holds each state that a test seals to the bound by which an owner plans its tidying.
func (o *owner) checkSoonestDue(soonest time.Duration) {
	stored, env := o.stored(), o.env
	stored.Age, stored.Served, env.NoRoom = 0, 0, op.MemoryFull
	if due := Due(stored, env); soonest > max(due, 0) {
		o.tb.Fatalf("the state is due in %v, and was expected in %v", due, soonest)
	}
}

func (o *owner) propose() {
	c := &o.change
	c.Key, c.Ballot = o.key, o.nextID()
	c.FirstBallot = c.Ballot
	if latest, _ := Moments(c.Head); c.Timed && !c.SameEnd && !latest.IsZero() {
		o.dates.Hold(latest, o.opened)
	}
	o.slot.Propose(c, o.opened)
	if o.alone {
		return
	}
	var received table.Change
	encoded := c.Append(nil)
	r := wire.NewReader(encoded)
	received.Read(&r)
	if r.Err() != nil || !o.follower.Applies(o.follower.Get(o.key), &received) {
		o.tb.Fatalf("the follower cannot take the change %+v", c)
	}
	o.follower.Put(&received, o.opened)
	o.sent = len(encoded)
}

// failOver makes the follower the owner. It has no cache.
func (o *owner) failOver() {
	o.slot, o.follower = o.follower, o.slot
	o.env.Lanes = new(Lanes)
	o.ballot = table.Ballot{Epoch: o.ballot.Epoch + 1}
	o.setClock()
}

// restart makes the state look as if it had just been read from disk after a reboot of all members.
func (o *owner) restart() {
	o.ballot.Epoch++
	o.setClock()
	o.dates = moment.Book{}
	if latest, prior := Moments(o.stored().Head); !latest.IsZero() {
		o.dates.Hold(latest, table.When{Stored: o.mono})
		if !prior.IsZero() {
			o.dates.Hold(prior, table.When{Stored: o.mono})
		}
	}
	if record := o.slot.Get(o.key); record.Live() {
		var c table.Change
		record.Describe(&c)
		c.Key, c.Head = o.key, []byte(string(c.Head))
		when := o.when()
		when.Exact = false
		o.slot.Put(&c, when)
	}
}

// tidy does all that is due, and removes the record if it can go.
func (o *owner) tidy() {
	for o.stored().Head != nil && Due(o.stored(), o.env) <= 0 {
		o.open()
		o.register.Tidy()
		if left, ok := o.register.Removable(); ok {
			o.env.BaseVersion, o.env.BaseHorizon = max(o.env.BaseVersion, left.Version), max(o.env.BaseHorizon, left.Horizon)
			o.env.BaseFence, o.env.BaseEnded = max(o.env.BaseFence, left.Fence), o.env.BaseEnded.Union(left.Ended)
			o.change.Reset()
			o.change.Removed = true
			o.propose()
			return
		}
		if !o.register.Changed() {
			o.tb.Fatal("the register is due, but tidying changes nothing")
		}
		if o.seal(); o.sealsOld && o.register.expiry.set { // Such a head stays due for its conversion.
			return
		}
	}
}

func (o *owner) parse(words ...string) (command.Parsed, error) {
	args := make([][]byte, len(words))
	for i, word := range words {
		args[i] = []byte(word)
	}
	spec := command.Lookup(args[0])
	if spec == nil {
		return command.Parsed{}, errors.New("ERR unknown command")
	}
	p, err := spec.Parse(args, nil, &o.scripts)
	if o.format4 {
		useFormOfFormat4(p.Op)
	}
	return p, err
}

func (o *owner) encode(words ...string) []byte {
	o.tb.Helper()
	p, err := o.parse(words...)
	if err != nil {
		o.tb.Fatalf("%q: %v", words, err)
	}
	return p.Op
}

// apply runs a command on the open register, and renders its reply.
func (o *owner) apply(words ...string) string {
	p, err := o.parse(words...)
	if err != nil {
		return "-" + err.Error()
	}
	return o.render(o.finish(p.Op))
}

// finish applies an operation, and again for as long as it has a long script.
func (o *owner) finish(encoded []byte) []byte {
	r := &o.register
	reply := r.Apply(encoded, nil)
	if r.Outgrown() {
		var long Long
		defer long.Stop()
		defer r.Resume(nil)
		for r.Resume(&long); r.Unfinished(); {
			reply = r.Apply(encoded, nil)
		}
	}
	return reply
}

func (o *owner) render(reply []byte) string {
	return o.decode(command.AppendRESP(nil, reply, false)).String()
}

func (o *owner) decode(encoded []byte) resp.Value {
	var decoder resp.Decoder
	value, size, err := decoder.Decode(encoded)
	if err != nil || size != len(encoded) {
		o.tb.Fatalf("the reply %q is not one RESP value: %v", encoded, err)
	}
	return value
}

// do runs a command in a round of its own.
func (o *owner) do(words ...string) string {
	o.open()
	defer o.seal()
	return o.apply(words...)
}

func (o *owner) join(commands ...[]string) (command.Parsed, error) {
	var steps []command.Parsed
	for _, words := range commands {
		p, err := o.parse(words...)
		if err != nil {
			return p, err
		}
		steps = append(steps, p)
	}
	return (&command.Transaction{Steps: steps}).Join()
}

func (o *owner) multi(commands ...[]string) string {
	p, err := o.join(commands...)
	if err != nil {
		return "-" + err.Error()
	}
	o.open()
	defer o.seal()
	return o.render(o.finish(p.Op))
}

// id returns an id of the present time.
func (o *owner) id(lane any) string { return fmt.Sprintf("%v:%d", lane, o.env.Wall) }

// expect runs lines of the form "command -> reply". Of an error, the start is
// enough.
func (o *owner) expect(lines ...string) {
	o.tb.Helper()
	for _, line := range lines {
		text, want, _ := strings.Cut(line, " -> ")
		o.check(text, o.do(strings.Fields(text)...), want)
	}
}

func (o *owner) check(what, got, want string) {
	o.tb.Helper()
	if got != want && (want[0] != '-' || !strings.HasPrefix(got, want)) {
		o.tb.Fatalf("%.200s: got %.200s, want %.200s", what, got, want)
	}
}

// receipts returns the number that the stored state holds.
func (o *owner) receipts() int {
	var c table.Change
	if record := o.slot.Get(o.key); record.Live() {
		record.Describe(&c)
	}
	return int(c.Receipts)
}
