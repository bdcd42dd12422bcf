package paxos

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
)

func state(name, value string, ballot table.Ballot) msg.State {
	return msg.State{Change: table.Change{Key: key(name), Head: []byte(value), Ballot: ballot, FirstBallot: ballot}}
}

// missOne makes a member miss an accept, and keeps its owner from hearing of that.
func (c *cluster) missOne(owner, member *node) {
	c.hold(member.id, owner.id)
	c.hold(owner.id, member.id)
	owner.write("missed", "1")
	c.release(owner.id, member.id)
	owner.write("other", "1")
	c.expect(member.slot().Behind(), "node %d is not behind", member.id)
}

// record returns the frames that go to a member while something happens, and delivers them too.
func (c *cluster) record(owner, member *node, happen func()) []frame {
	c.hold(owner.id, member.id)
	happen()
	frames := c.release(owner.id, member.id)
	c.deliver(frames...)
	return frames
}

func TestALateAcceptDoesNotReplaceANewerState(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[2]
	late := c.record(owner, member, func() { owner.write("k", "old") })
	owner.mustWrite("k", "new")
	c.missOne(owner, member)
	c.deliver(late...)
	member.expectValue("k", "new")
}

// A copy is kept under a lower ballot than it came with, in the epoch of its state and in a later one.
func TestALateAcceptDoesNotReplaceACopy(t *testing.T) {
	for _, laterEpochs := range []uint32{0, 1} {
		c := newCluster(t, 3, 3)
		owner, member := c.nodes[1], c.nodes[2]
		epoch := owner.leader().Epoch()
		copied := state("k", "new", table.Ballot{Epoch: epoch, Seq: 20})
		copied.Ballot = table.Ballot{Epoch: epoch + laterEpochs, Seq: 30}
		c.tell(1, 2, copied.Ballot.Epoch, &msg.Repair{Page: msg.Page{State: copied}})
		c.tell(1, 2, epoch, &msg.Accept{State: state("k", "old", table.Ballot{Epoch: epoch, Seq: 10})})
		member.expectValue("k", "new")
		r := member.slot().Registers().Get(key("k"))
		c.expect(r.Ballot().Epoch == copied.Ballot.Epoch && r.FirstBallot() == copied.FirstBallot, "it is kept as %v under %v", r.FirstBallot(), r.Ballot())
	}
}

func TestALateAcceptDoesNotBringBackWhatASweepRemoved(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[2]
	late := c.record(owner, member, func() { owner.write("k", "old") })
	owner.remove("k")
	owner.leader().SweepTombstones()
	c.run()
	c.expect(member.slot().Registers().Get(key("k")) == nil, "the tombstone is still there")
	c.missOne(owner, member)
	c.deliver(late...)
	member.expectValue("k", "")
}

func TestLateMessagesDoNotRefillADroppedSlot(t *testing.T) {
	c := newCluster(t, 4, 3)
	owner, member := c.nodes[1], c.nodes[2]
	late := c.record(owner, member, func() { owner.write("k", "v") })
	owner.moveTo(1, 3, 4)
	c.deliver(late...)
	member.expectValue("k", "")
	c.tell(1, 2, owner.leader().Epoch(), &msg.Sweep{Seq: owner.leader().Seq()}) // Its digest is that of an empty slot.
	c.expect(!member.slot().Holding().Whole, "a sweep from before the drop has set a floor")
}

// A register comes and goes, so the late sweep's digest fits again. If it lowered the floor,
// the member that has missed the removal would outrank the others.
func TestALateSweepDoesNotLowerTheFloor(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[2]
	sweep := func() { owner.leader().SweepTombstones(); c.run() }
	late := c.record(owner, member, sweep)
	owner.mustWrite("k", "removed")
	c.isolate(3)
	owner.remove("k")
	sweep()
	c.deliver(late...)

	c.isolate(1)
	c.link(2, 3)
	c.elect(3).expectValue("k", "")
}

func TestASweepNeedsTheSameRegisters(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[2]
	c.missOne(owner, member)
	floor, l := member.slot().hard.floor, owner.leader()
	answers := c.tell(1, 2, l.Epoch(), &msg.Sweep{Seq: l.Seq(), Digest: owner.slot().Registers().Digest()})
	c.expect(len(answers) == 1 && answers[0].Kind() == msg.KindDiffers, "the answers are %v", answers)
	c.expect(member.slot().hard.floor == floor, "the floor has risen")
}

func TestALateDropIsIgnoredByAMemberThatIsBack(t *testing.T) {
	c := newCluster(t, 4, 3)
	owner, member := c.nodes[1], c.nodes[2]
	late := only(msg.KindDrop, c.record(owner, member, func() { owner.moveTo(1, 3, 4) }))
	c.expect(len(late) == 1 && !member.slot().Held(), "the slot was not dropped")
	owner.moveTo(1, 2, 3)
	owner.mustWrite("k", "v")
	c.deliver(late...)
	member.expectValue("k", "v")
	c.expect(member.slot().Trusted(), "the member has lost its trust")
}

func TestADropLeavesOnlyThePromiseAndTheWayOn(t *testing.T) {
	c := newCluster(t, 4, 3)
	owner := c.nodes[1]
	owner.mustWrite("k", "v")
	owner.moveTo(1, 3, 4)
	l := owner.leader()
	want := Holding{Promise: l.Epoch(), Ballot: l.ballot(), Voters: owner.slot().Holding().Voters, Namings: owner.slot().Holding().Namings}
	for _, former := range []*node{c.nodes[2], c.reboot(2, c.nodes[2].disk)} {
		former.expectValue("k", "")
		got := former.slot().Holding()
		c.expect(reflect.DeepEqual(got, want), "it holds %+v, not %+v", got, want)
	}
}

func TestNothingIsTakenFromAnEarlierOwner(t *testing.T) {
	c := newCluster(t, 3, 3)
	member, epoch := c.nodes[3], c.nodes[1].leader().Epoch()
	c.nodes[1].mustWrite("k", "v")
	ballot, header := table.Ballot{Epoch: epoch, Seq: 100}, member.slot().Header().Append(nil)
	c.tell(2, 3, epoch+1, &msg.Prepare{Resigned: epoch})
	disk := bytes.Clone(member.disk)
	for _, body := range []msg.Body{
		&msg.Accept{Previous: c.nodes[1].leader().Seq(), State: state("k", "late", ballot)},
		&msg.Repair{Page: msg.Page{State: state("k", "late", ballot)}},
		&msg.Confirm{},
		&msg.Sweep{Seq: ballot.Seq, Digest: member.slot().Registers().Digest()},
		&msg.Offer{Seq: ballot.Seq, Complete: true, Page: delta.Listing{Span: delta.Span{To: table.End}}},
		&msg.Drop{Seq: ballot.Seq, Header: header},
		&msg.Owns{Owner: 1},
	} {
		answers := c.tell(1, 3, epoch, body)
		c.expect(len(answers) == 1 && answers[0].Kind() == msg.KindReject, "%T is answered with %v", body, answers)
		c.expect(bytes.Equal(member.disk, disk) && member.slot().Owner().ID == 2, "%T has had an effect", body)
	}
}

func TestAnEpochIsPromisedOnceEvenAcrossARestart(t *testing.T) {
	c := foundCluster(t, 3, 3)
	agrees := func(epoch uint32) bool { return c.tell(1, 3, epoch, &msg.Prepare{})[0].(*msg.Promise).Agrees }
	c.expect(agrees(5), "the first prepare is refused")
	c.expect(!agrees(5), "an epoch is promised twice")
	c.reboot(3, c.nodes[3].disk)
	c.expect(!agrees(5) && !agrees(4), "the promise is forgotten")
	c.expect(agrees(6), "a higher epoch is refused")
}

func TestWhatVouchesForTheDiskWaitsForIt(t *testing.T) {
	c := newCluster(t, 3, 3)
	member, l := c.nodes[3], c.nodes[1].leader()
	member.stuck = true
	next := table.Ballot{Epoch: l.Epoch(), Seq: l.Seq() + 1}
	answers := c.tell(1, 3, l.Epoch(), &msg.Accept{Previous: l.Seq(), State: state("k", "v", next)}, &msg.EndBatch{Accepts: 1})
	answers = append(answers, c.tell(1, 3, l.Epoch(), &msg.Sweep{Seq: next.Seq, Digest: member.slot().Registers().Digest()})...)
	answers = append(answers, c.tell(1, 3, l.Epoch()+1, &msg.Prepare{})...)
	c.expect(len(answers) == 0 && len(member.unsynced) == 3, "%v have left, and %d wait", answers, len(member.unsynced))
}

func TestAnAcceptorTellsACandidateNothingWithoutItsPromise(t *testing.T) {
	c := foundCluster(t, 3, 3)
	c.tell(1, 3, 5, &msg.Prepare{})
	for _, body := range []msg.Body{&msg.Survey{}, &msg.List{Span: delta.Span{To: table.End}}, &msg.Fetch{Want: delta.Want{Key: key("k")}}} {
		for epoch, rejected := range map[uint32]bool{4: true, 5: false, 6: true} {
			answer := c.tell(1, 3, epoch, body)[0]
			c.expect((answer.Kind() == msg.KindReject) == rejected, "%T under epoch %d is answered with %T", body, epoch, answer)
		}
	}
}

// grant sweeps a member with a grant of the test's choice.
func (c *cluster) grant(member *node, grant table.Ballot, grantee uint64) {
	l := c.nodes[1].leader()
	c.tell(1, member.id, l.Epoch(), &msg.Sweep{Seq: l.Seq(), Digest: member.slot().Registers().Digest(), Grant: grant, Grantee: grantee})
}

func TestAGrantIsForOneIncarnation(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.hold(1, 2)
	grant, grantee := c.nodes[3].slot().grant(), c.nodes[3].self.Incarnation
	member := c.reboot(3, c.nodes[3].disk)
	c.expect(member.slot().grant() == table.Ballot{} && member.slot().OnceTrusted(), "trust has outlasted a reboot")
	member = c.start(3, 99, member.disk, true)
	c.grant(member, grant, grantee)
	c.expect(!member.slot().OnceTrusted(), "it has taken a grant that was meant for its former self")
}

func TestAnEarlierGrantDoesNotReplaceALaterOne(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.grant(c.nodes[3], table.Ballot{Epoch: 1, Seq: 1}, c.nodes[3].self.Incarnation)
	c.expect(c.nodes[3].slot().Trusted(), "the member has lost its trust")
}

func TestADifferenceIsRefusedWithoutTheStateBeforeIt(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[2]
	addPart := func(value string) {
		l := owner.leader()
		l.Propose(&table.Change{Key: key("k"), Head: []byte(value), Add: []table.Part{{ID: l.NextID(), Data: []byte(value)}}}, table.HashOf(key("k")))
		c.run()
	}
	addPart("first")
	c.hold(2, 1)
	c.hold(1, 2)
	addPart("missed")
	c.release(1, 2)
	addPart("third")
	member.expectValue("k", "first")
	c.deliver(c.release(2, 1)...)
	member.expectValue("k", "third")
	c.expect(member.slot().Registers().Whole(), "the member lacks a part")
}

func TestAGarbledPartDoesNotReplaceASoundOne(t *testing.T) {
	c := newCluster(t, 3, 3)
	l := c.nodes[1].leader()
	change := table.Change{Key: key("k"), Add: []table.Part{{ID: l.NextID(), Data: []byte("sound")}}}
	l.Propose(&change, table.HashOf(key("k")))
	c.run()
	change.Ballot.Seq++
	change.Add[0].Data = []byte("wrong")
	c.tell(1, 2, l.Epoch(), &msg.Repair{Page: msg.Page{State: msg.State{Change: change}}})
	c.expect(c.nodes[2].slot().Registers().Whole(), "the register's parts no longer have its hash")
}

// The seqs of two epochs have nothing to do with each other.
func TestAnAnswerToOneEpochIsNotGivenToTheNext(t *testing.T) {
	c := newCluster(t, 3, 3)
	l := c.nodes[1].leader()
	c.hold(3, 1)
	c.deliver(frame{route{1, 3}, [][]byte{
		msg.Append(nil, 0, l.Epoch(), &msg.Sweep{Seq: l.Seq(), Digest: l.Slot().Registers().Digest()}),
		msg.Append(nil, 0, l.Epoch()+1, &msg.Prepare{}),
	}})
	answers := c.release(3, 1)[0].messages
	_, last := c.decode(answers[len(answers)-1])
	c.expect(last.(*msg.Accepted).Through == 0, "it answers %+v", last)
}

func TestAPromiseToASalvageErasesTheGrant(t *testing.T) {
	c := foundCluster(t, 3, 3)
	c.tell(1, 3, SalvageLeap, &msg.Prepare{Salvage: true})
	c.expect(!c.reboot(3, c.nodes[3].disk).slot().OnceTrusted(), "it still counts")
}

func TestADiskThatIsKnownToBeOldLosesItsGrant(t *testing.T) {
	c := foundCluster(t, 3, 3)
	old := c.start(3, 99, c.nodes[3].disk, true)
	c.expect(!old.slot().OnceTrusted() && !c.reboot(3, old.disk).slot().OnceTrusted(), "it still counts")
}

func TestOnlyTheHeadersKeyTakesAHeader(t *testing.T) {
	c := newCluster(t, 4, 3)
	l := c.nodes[1].leader()
	stray := table.Change{Key: []byte{HeaderSpace, 'x'}, Head: l.Slot().Header().Append(nil), Ballot: l.ballot()}
	c.tell(1, 4, l.Epoch(), &msg.Accept{State: msg.State{Change: stray}})
	c.tell(1, 4, 0, &msg.PreVote{})
	c.expect(!c.nodes[4].slot().Held(), "the slot counts as held, with no header's register")
}

func TestTheLastEpochIsNotFollowedByTheFirst(t *testing.T) {
	c := foundCluster(t, 3, 3)
	c.tell(2, 1, math.MaxUint32, &msg.Prepare{})
	c.tell(2, 1, math.MaxUint32, &msg.Resign{})
	c.expect(!c.campaign(1) && !c.nodes[1].slot().Campaigning(), "the campaign has not failed")
}

// No naming could outrank a grant from the future, so the owner would write headers for ever.
func TestBallotsThatDoNotFitTheirMessageAreMalformed(t *testing.T) {
	c := newCluster(t, 3, 3)
	epoch := c.nodes[1].leader().Epoch()
	future := table.Ballot{Epoch: epoch + 1, Seq: 1}
	for _, body := range []msg.Body{
		&msg.Accept{State: state("k", "v", future)},
		&msg.Repair{Page: msg.Page{State: state("k", "v", future)}},
		&msg.Sweep{Seq: 9, Grant: future},
	} {
		err := c.nodes[2].receive(frame{route{1, 2}, [][]byte{msg.Append(nil, 0, epoch, body)}})
		c.expect(err != nil, "a %T is taken", body)
	}
}

// Each member counts served time in steps, from a start of its own. A state that it took just
// before a step must not seem a whole step old just after.
func TestAMemberNeverOverstatesHowLongAStateWasServed(t *testing.T) {
	c := newCluster(t, 3, 3)
	owner, member := c.nodes[1], c.nodes[2]
	member.AwakeMillis += ServedStepMillis - 1
	owner.mustWrite("k", "v")
	member.AwakeMillis += 2
	then, now := member.slot().Registers().Get(key("k")).When(), member.slot().When()
	c.expect(now.Served <= then.Served, "2 ms count as %d steps", now.Served-then.Served)
}

func TestAGrantIsAcknowledgedToAnOwnerThatSeemsLost(t *testing.T) {
	c := newCluster(t, 3, 3)
	l, member := c.nodes[1].leader(), c.nodes[3]
	c.onMail = func(_ route, _ msg.Envelope, body msg.Body) {
		if body.Kind() == msg.KindPoll {
			member.PeerSilenced(member.peers.Peer(1))
		}
	}
	answers := c.tell(1, 3, l.Epoch(), &msg.Sweep{Seq: l.Seq(), Digest: member.slot().Registers().Digest()}, &msg.Poll{})
	c.expect(member.slot().Owner() == nil && len(answers) == 2, "the sweep and the poll get %d answers", len(answers))
	c.expect(*answers[1].(*msg.Accepted) == msg.Accepted{Through: l.Seq(), Grant: member.slot().grant()}, "the answer is %+v", answers[1])
}
