package mistakes

var forgetTwoVoters = []edit{{"paxos/reconfigure.go", "h.FewestVoters() >= 3", "true"}}

// mistakesWithThePast are those about what disks and clocks have been through.
var mistakesWithThePast = []mistake{
	{name: "a growth that forgets two members", story: "TestAGrowthNeedsAWordIfASlotHasHadTwoMembers", edits: forgetTwoVoters},
	{name: "a growth that forgets two members, by search", story: "TestChangesOfTheReplicas/two_members", in: explorer, edits: forgetTwoVoters},
}
