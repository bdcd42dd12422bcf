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
	{name: "a count that is removed without its end", story: "TestAnEndedCountStaysEnded/alone", edits: []edit{
		{"engine/execute/collect.go", ", Ended: remains.Ended}", "}"},
	}},
	{name: "ends of counts that a takeover forgets", story: "TestAnEndedCountStaysEnded/takeover", edits: []edit{
		{"paxos/quorum/header.go", "h.Ended = spans.Set(r.Bytes())", "r.Bytes()"},
	}},
	{name: "ends of counts that a move forgets", story: "TestAnEndedCountStaysEnded/move", edits: []edit{
		{"paxos/reconfigure.go", "h.Members[i].Roles = roles(m)", `h.Members[i].Roles, h.Ended = roles(m), ""`},
	}},
	{name: "ends of counts that the next ones replace", story: "TestAnEndedCountStaysEnded/alone", edits: []edit{
		{"paxos/reconfigure.go", "h.Bases = h.Max(left)", "h.Ended = \"\"\nh.Bases = h.Max(left)"},
	}},
}
