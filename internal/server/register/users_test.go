package register

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// signed encodes a command of a user who may not read every key.
func (o *owner) signed(user op.User, text string) []byte {
	encoded := o.encode(strings.Fields(text)...)
	return op.WithUser(encoded, user, op.SeesNamed)
}

func (o *owner) expectOf(user op.User, line string) {
	o.tb.Helper()
	text, want, _ := strings.Cut(line, " -> ")
	o.check(text, o.run(o.signed(user, text)), want)
}

func (o *owner) run(encoded []byte) string {
	o.open()
	defer o.seal()
	return o.render(o.register.Apply(encoded, nil))
}

func (o *owner) elsewhereAs(user op.User, id string) {
	var other Register
	other.Open(Stored{Key: []byte("other")}, o.env)
	other.Apply(o.signed(user, "ONCE "+id+" INCR other"), nil)
}

const pay, promo op.User = 1, 2

func TestAnotherUsersLaneAcknowledgesAndOvertakesNothing(t *testing.T) {
	o := newOwner(t)
	first := "ONCE " + o.acking("a") + " INCR k -> 1"
	o.expectOf(pay, first)
	o.pass(time.Second)
	o.elsewhereAs(promo, fmt.Sprint("ack~a@", o.env.Wall+25e6))
	o.expectOf(pay, "ONCE "+o.acking("b")+" INCR k -> 2")
	o.expectOf(pay, first)
	o.expectOf(pay, "ONCE "+o.acking("a")+" INCR k -> 3")

	o.pass(time.Second)
	o.elsewhereAs(pay, o.acking("a"))
	o.expectOf(pay, "ONCE "+o.acking("b")+" INCR k -> 4")
	o.expectReceipts(1)
}

func TestLanesWithOneKeyStayApart(t *testing.T) {
	var table Lanes
	table.note(ownLane{uint64(pay), promo}, 5, 0)
	if found := table.find(ownLane{uint64(promo), pay}); found != nil {
		t.Fatalf("found %+v", found)
	}
}

func TestAnotherUserGetsAReplyOnlyByRepeatingItsCommand(t *testing.T) {
	o := newOwner(t)
	id := o.acking("a")
	o.expectOf(pay, "ONCE "+id+" REG.ADD k 7 -> [1 1 7]")
	o.expectOf(promo, "REG.RESOLVE k "+id+" -> -"+anothersID)
	o.expectOf(promo, "ONCE "+id+" REG.ADD k 7 -> [1 1 7]")
	o.expectOf(pay, "REG.RESOLVE k "+id+" -> [1 1 7]")
	o.check("a user who may read all", o.run(op.WithUser(o.encode("REG.RESOLVE", "k", id), promo, op.SeesAll)), "[1 1 7]")
}

func idOf(encoded []byte) *op.ID {
	var o op.Op
	o.Decode(encoded)
	return &o.ID
}

func TestACommandWithTheSameHashGetsNoReplyAboutHiddenKeys(t *testing.T) {
	for sight, otherKeys := range map[op.Sight]string{op.SeesNamed: "\x09{k}secret", op.SeesLess: ""} {
		o := newOwner(t)
		forged := op.WithUser(o.encode("ONCE", o.id("a"), "SET", "k", "v"), promo, sight)
		first := op.Op{ID: *idOf(forged), Keys: []byte(otherKeys)}
		first.ID.User = pay
		o.open()
		o.register.receipts.add(&first.ID, uint32(xxh3.Hash(op.Command(forged))), new(Register).withKeysNote(&first, op.AppendInt(nil, 4242)))
		o.register.Renew()
		o.seal()
		o.check("the forged repeat", o.run(forged), "-"+anothersID)
		o.expectOf(pay, "REG.RESOLVE k "+o.id("a")+" -> 4242")
	}
}

func TestAReceiptsUserNeedsRoomToo(t *testing.T) {
	o := newOwner(t)
	o.expect("ONCE " + o.id("a") + " INCR k -> 1")
	o.expectOf(pay, "ONCE "+o.id("b")+" INCR k -> 2")
	o.pass(time.Millisecond)
	o.env.Fullness, o.env.NoRoom = ceiling.Scarce, op.MemoryFull
	o.expectOf(pay, "ONCE "+o.id("b")+" REG.ADD k 1 -> -OOM") // Its reply is three bytes longer.
	o.expectOf(pay, "ONCE "+o.id("b")+" INCR k -> 3")
}

// sharedNames has users whose lanes have the same names write to one counter, and to other keys.
type sharedNames struct {
	*owner
	random *rand.Rand
	names  int
	user   op.User
	ran    []sentID
	latest map[sentLane]int64
}

type sentLane struct {
	name string
	user op.User
}

type sentID struct {
	sentLane
	time int64
}

func (id sentID) String() string { return fmt.Sprint(id.name, "@", id.time) }

func TestUsersThatShareLaneNames(t *testing.T) {
	for seed := range uint64(24) {
		m := &sharedNames{owner: newOwner(t), random: rand.New(rand.NewPCG(seed, 0)), names: []int{2, 30, 600}[seed%3], latest: map[sentLane]int64{}}
		for range 200 {
			m.open()
			for range m.random.IntN([]int{3, 12, 90}[m.random.IntN(3)]) {
				if m.random.IntN([]int{1, 100}[seed%2]) == 0 {
					m.user = op.User(m.random.IntN(3))
				}
				m.step(seed%4 < 2)
			}
			m.seal()
			if m.pass(time.Duration(m.random.IntN(300)) * time.Millisecond); m.random.IntN(40) == 0 {
				m.failOver()
			}
		}
	}
}

func (m *sharedNames) step(onlyAcking bool) {
	m.pass(time.Microsecond)
	if len(m.ran) > 0 && m.random.IntN(3) == 0 {
		m.repeat(len(m.ran)-1-m.random.IntN(min(len(m.ran), 1<<m.random.IntN(12))), op.User(m.random.IntN(3)))
		return
	}
	id := sentID{sentLane{fmt.Sprint(m.random.IntN(m.names)), m.user}, m.env.Wall}
	if onlyAcking || m.random.IntN(2) == 0 {
		id.name = "ack~" + id.name
	}
	if m.latest[id.sentLane] = id.time; m.random.IntN(3) == 0 {
		m.elsewhereAs(id.user, id.String())
		return
	}
	m.ran = append(m.ran, id)
	m.check(id.String(), m.send(id, id.user), fmt.Sprint(len(m.ran)))
}

func (m *sharedNames) send(id sentID, user op.User) string {
	return m.render(m.register.Apply(m.signed(user, fmt.Sprint("ONCE ", id, " INCR k")), nil))
}

// repeat may be refused only if the lane has moved on for the id's first user, or for this one.
func (m *sharedNames) repeat(i int, user op.User) {
	id := m.ran[i]
	movedOn := max(m.latest[id.sentLane], m.latest[sentLane{id.name, user}]) > id.time
	got, own := m.send(id, user), sentLane{id.name, user}
	m.latest[own] = max(m.latest[own], id.time)
	if refused := strings.HasPrefix(got, "-IDEXPIRED") || strings.HasPrefix(got, "-NOTAPPLIED"); !movedOn || !refused {
		m.check(fmt.Sprint("the repeat of ", id), got, fmt.Sprint(i+1))
	}
}
