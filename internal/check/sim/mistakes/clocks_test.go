package mistakes

var forgetTwoVoters = []edit{{"paxos/reconfigure.go", "h.FewestVoters() >= 3", "true"}}

// mistakesWithThePast are those about what disks and clocks have been through.
var mistakesWithThePast = []mistake{
	{name: "a growth that forgets two members", story: "TestAGrowthNeedsAWordIfASlotHasHadTwoMembers", edits: forgetTwoVoters},
	{name: "a growth that forgets two members, by search", story: "TestChangesOfTheReplicas/two_members", in: explorer, edits: forgetTwoVoters},
	{name: "a rest of a step that passes for an outage", story: "TestStepsOfAllClocks", edits: []edit{
		{"register/dispute.go", "	soonest, latest := e.byTimeOfDay(env)\n", "	e.shift = e.shiftAt(env.Wall)\n	soonest, latest := e.byTimeOfDay(env)\n"},
	}},
	{name: "dates that are exact again on their first machine", story: "TestAVolumeThatReturns", edits: []edit{
		{"engine/persist/clock.go", "clock ^ uint64(uint32(random))", "clock"},
	}},
	{name: "an agreed time that is the node's own", story: "TestAnOwnersClockThatIsWrongAlready", symptom: "TRYAGAIN", edits: []edit{
		{"engine/link/timeofday/vote.go", "latest := v.ownWallWithin(v.earliest), v.ownWallWithin(v.latest)", "latest := c.OwnWall, c.OwnWall"},
	}},
}
