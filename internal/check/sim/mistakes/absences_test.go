package mistakes

var ruleNothingOut = []edit{{"paxos/quorum/header.go", " && t.say >= neededSay", ""}, {"paxos/quorum/absence.go", "!a.tally(AllPlaces&^trusted).Won()", "true"}}

var witnessTheNewSet = []edit{{"paxos/absence.go", "if a.Proven && c.header.Joint() &&", "if false &&"}}

// mistakesWithAbsences are those about a header's note that two members are away.
var mistakesWithAbsences = []mistake{
	{name: "a note that rules no write out", story: "TestAbsences/its_end", in: explorer, edits: ruleNothingOut},
	{name: "a note that rules no takeover out", aim: "--flips", edits: append([]edit{{"paxos/basis.go", " && trustCounts:", " && (trustCounts || true):"}}, ruleNothingOut...)},
	{name: "a note that is proven before it is chosen", story: "TestAbsences/a_note", in: explorer, edits: []edit{
		{"paxos/absence.go", "Tied: wanted.Tied}", "Tied: wanted.Tied, Proven: wanted.Away != 0}"},
	}},
	{name: "a note that ends while it is proven", story: "TestAbsences/its_end", in: explorer, edits: []edit{
		{"paxos/absence.go", "case !same && next.Proven:", "case false:"},
	}},
	{name: "a note that vouches prove", story: "TestANoteIsNotProvenByMembersThatAreBehind", in: consensus, edits: []edit{
		{"paxos/absence.go", "case l.Vouching():", "case false:"},
	}},
	{name: "witnesses beside a member that is not tied", story: "TestAbsences/one_that_is_tied", in: explorer, edits: []edit{
		{"paxos/quorum/absence.go", "!a.tally(AllPlaces&^trusted).Won()", "true"},
	}},
	{name: "a copy that makes up for a witness", story: "TestAbsences/a_copy", in: explorer, edits: []edit{
		{"paxos/basis.go", " && trustCounts:", " && (trustCounts || withRestarted):"},
	}},
	{name: "a learner with a say", story: "TestALearnerMakesUpForNoMember", in: consensus, edits: []edit{
		{"paxos/quorum/absence.go", "r&InOld == 0 || ", ""},
	}},
	{name: "witnesses for a move's new set", story: "TestWitnessesKnowNothingOfTheNewSet", in: consensus, edits: witnessTheNewSet},
	{name: "witnesses for a move's new set, in the search", story: "TestAbsences/a_joint_phase", in: explorer, edits: witnessTheNewSet},
	{name: "a slot of four with no absent fifth", story: "TestEachOfThreeMayReboot", symptom: "expected ok", edits: []edit{
		{"engine/repair/absence.go", "h.Unfilled() | ", ""},
	}},
	{name: "a note as the whole cluster stops", story: "TestAnyThreeServeAfterAllHaveStoppedInTurn", symptom: "expected ok", edits: []edit{
		{"engine/repair/absence.go", "return a.links.Health.Stopped(m.Peer)", "return false"},
	}},
	{name: "a note that a stalled member ends", story: "TestARestartBesideHungDisksEndsNoNote", symptom: "expected ok", edits: []edit{
		{"engine/repair/absence.go", " && !m.Peer.Stalled", ""},
	}},
	{name: "a resumption that witnesses can bypass", story: "TestAbsences/an_old_disk", in: explorer, edits: []edit{
		{"cluster/rescue/cases.go", "case s.bypassed(c):", "case false:"},
	}},
	{name: "a note before the upgrade is finished", story: "TestNoAbsenceIsNotedBeforeTheUpgradeIsFinished", edits: []edit{
		{"engine/control.go", "n.absences.Enabled = n.cfg.Version >= release.V8", "n.absences.Enabled = true"},
	}},
}
