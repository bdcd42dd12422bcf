package mistakes

var forgetTears = []edit{{"paxos/torn.go", "s.hard.torn = true", ""}}

// mistakesInRecovery are those about slots that have lost their majority.
var mistakesInRecovery = []mistake{
	{name: "a torn copy that passes for whole", story: "TestARecoveryServesNoTornCopyUnasked", edits: forgetTears},
	{name: "a torn copy that passes for whole, by search", story: "TestSmallWorlds/a_torn_copy", in: explorer, edits: forgetTears},
	{name: "a replaced disk whose successor is silent", story: "TestAReplacedDiskIsNotAwaited", symptom: "expected refused", edits: []edit{{"cluster/rescue/rescue.go", "return emptied ||", "return emptied || len(s.Successors) > 0 ||"}}},
	{name: "a refill before the others have the slot", story: "TestAMemberKeepsItsCopyUntil", in: "../../../server/paxos", edits: []edit{
		{"paxos/afresh.go", "l.proposeHeader(l.slot.header.Clone())", "l.proposeHeader(l.slot.header.Clone()); l.beginRefills()"},
	}},
	{name: "a copy that is torn after the survey", story: "TestSmallWorlds/a_torn_copy", in: explorer, edits: []edit{{"paxos/permit.go", "p.Untorn &&", "false &&"}}},
}
