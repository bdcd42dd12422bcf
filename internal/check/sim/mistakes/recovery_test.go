package mistakes

var (
	forgetTears      = []edit{{"paxos/torn.go", "s.hard.torn = true", ""}}
	awaitNoSuccessor = []edit{{"cluster/rescue/rescue.go", "return emptied ||", "return emptied || len(s.Successors) > 0 ||"}}
)

// mistakesInRecovery are those about slots that have lost their majority.
var mistakesInRecovery = []mistake{
	{name: "a torn copy that passes for whole", story: "TestARecoveryServesNoTornCopyUnasked", edits: forgetTears},
	{name: "a torn copy that passes for whole, by search", story: "TestSmallWorlds/a_torn_copy", in: explorer, edits: forgetTears},
	{name: "a torn copy beside a doubt, by search", story: "TestSmallWorlds/a_tear_and_a_doubt", in: explorer, symptom: "half of a write", edits: []edit{
		{"cluster/rescue/torn.go", "s.Slots = s.Slots.Without(torn)", "atRisk, torn = slotset.Set{}, slotset.Set{}"},
	}},
	{name: "a copy that is torn after the survey, by search", story: "TestSmallWorlds/a_tear_and_a_doubt", in: explorer, symptom: "half of a write", edits: []edit{
		{"paxos/acceptor.go", "m.Untorn && s.torn()", "false"},
	}},
	{name: "an old undo over a later write", story: "TestAnOrdinaryTakeoverOfATornCopy", in: "../../../server/bundle", edits: []edit{
		{"bundle/takeover.go", " || losesSpent(kept)", ""},
	}},
	{name: "an old undo in a copy that is kept", story: "TestATornCopyThatIsKept", in: "../../../server/bundle", edits: []edit{
		{"bundle/takeover.go", "s.Leader.KeptTorn() || ", ""},
	}},
	{name: "a piece that passes for a later write, by search", story: "TestSmallWorlds/two_registers", in: explorer, edits: []edit{
		{"bundle/takeover.go", "return l.spent", "return true"},
	}},
	{name: "a replaced disk whose successor is silent", story: "TestAReplacedDiskIsNotAwaited", symptom: "expected refused", edits: awaitNoSuccessor},
	{name: "a replaced disk whose successor is silent, by search", story: "TestReplacedDisks/an_old_disk", in: explorer, edits: awaitNoSuccessor},
	{name: "a replaced disk that makes a permit needless", story: "TestReplacedDisks/an_old_disk", in: explorer, edits: []edit{
		{"paxos/basis.go", "case c.survives(quorum.MaxMembers, true):", "case c.survives(quorum.MaxMembers, true), c.accounted():"},
	}},
	{name: "shedding before a later state is chosen", story: "SmallWorlds/^shedding$", in: explorer, symptom: "is chosen in epoch", edits: []edit{
		{"paxos/milestone.go", "return l.chosen", "return l.seq"},
	}},
	{name: "a header that calls too much chosen", story: "TestAHeaderCallsOnlyChosenStatesChosen", in: "../../../server/paxos", edits: []edit{
		{"paxos/milestone.go", "Epoch: l.epoch, Seq: seq}", "Epoch: l.epoch, Seq: l.seq}"},
	}},
	{name: "shedding for a late page", story: "TestALatePageShedsNothing", in: "../../../server/paxos", edits: []edit{
		{"paxos/shed.go", "return own.Less(later) &&", "return"},
	}},
	{name: "a yes for a state that had no room", story: "SmallWorlds/a_disk_at_its_brim", in: explorer, symptom: "is chosen in epoch", edits: []edit{
		{"paxos/acceptor.go", "s.takeRoomFor(c, how) {\n\t\treturn false", "s.takeRoomFor(c, how) {\n\t\treturn true"},
	}},
	{name: "no answer to an owner that seems lost", story: "TestAGrantIsAcknowledgedToAnOwnerThatSeemsLost", in: "../../../server/paxos", symptom: "get 1 answers", edits: []edit{
		{"paxos/acceptor.go", "s.unacked = false", "if s.unacked = false; s.owner == nil {\nreturn\n}"},
	}},
	{name: "a copy that is torn after the survey", story: "TestSmallWorlds/a_torn_copy", in: explorer, edits: []edit{{"paxos/permit.go", "p.Untorn &&", "false &&"}}},
}
