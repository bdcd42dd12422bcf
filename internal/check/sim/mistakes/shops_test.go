package mistakes

func inShops(name string, edits ...edit) mistake {
	return mistake{name: name, aim: "--shops", edits: edits}
}

func inSqueezes(name string, edits ...edit) mistake {
	return mistake{name: name, aim: "--shops --squeeze", edits: edits}
}

// mistakesInShops are those of scripts, collections, waiting lines, stamps, floors and exports.
var mistakesInShops = []mistake{
	inShops("a failed script that keeps its writes", edit{"register/compound.go", "r.finish(&before, first.Kind != op.Error)", "r.finish(&before, first.Kind < 99)"}),
	inShops("a step at a limit that fails alone", edit{"register/compound.go", "r.finish(&before, refusal == nil)", "r.finish(&before, true)"}),
	inShops("an undo of the first key alone", edit{"register/group.go", "m.settle(&m.saved[g.depth], keep)", "m.settle(&m.saved[g.depth], true)"}),
	inShops("a copy that is not bound", edit{"register/joint.go", "forAnotherKey(), source.binding", "forAnotherKey(), nil"}),
	inShops("an undo that leaves a collection changed", edit{"register/content.go", "r.members.Undo(c.mark)", ""}),
	inShops("a score that the index misses", edit{"collection/index.go", "c.entries.Put(s.place, c.key, score)", ""}),
	inShops("a waiter who passes others at once", edit{"turns/turns.go", "if owed == 0 {", "if owed >= 0 {"}),
	inShops("a waiter who returns to the end", edit{"turns/turns.go", "line.placeOnReturn(ticket, a.Number)", "line.Len()"}),
	inShops("a watch of the first key alone", edit{"register/group.go", "guards := wire.NewReader(o.Guards)", "guards := wire.NewReader(nil)"}),
	inShops("a watch that misses a key which came and went", edit{"register/content.go", "return r.version <= stamp &&", "return (!r.present || r.version <= stamp) &&"}),
	inShops("a floor that is not raised", edit{"engine/execute/floor.go", "bases.Version = asked.Version", ""}),
	inShops("closed ids that the next header forgets", edit{"paxos/quorum/header.go", "all.beyond(", "other.Prefixes.beyond("}),
	inShops("an export that shows later writes", edit{"engine/execute/workingset.go", "x.scans.SetAside(&t.cuts, o.key)", ""}),
	inShops("an export that lacks a renewed lease", edit{"engine/execute/scan/listing.go", "l.view, l.env = l.cut.view, l.cut.env", "l.view = l.cut.view"}),
}

// mistakesWithRoom are those at a full memory, disk or prefix.
var mistakesWithRoom = []mistake{
	inSqueezes("a limit for the first key alone", edit{"register/cost.go", "len(m.saved) == 0 || !m.changed", "true"}),
	inSqueezes("room that is judged key by key", edit{"register/room.go", "case whole.shrinks &&", "case r.changed && whole.shrinks &&"}),
	inSqueezes("a delete that needs room", edit{"register/room.go", " || receipt == 0 || ", " || "}),
	inSqueezes("an overwrite that is proposed at the brim", edit{"register/room.go", "case level >= ceiling.DeletesOnly:", "case level > ceiling.DeletesOnly:"}),
	inSqueezes("a limit of a prefix that is not heeded", edit{"engine/execute/quota.go", "level > env.Fullness", "false"}),
	{name: "a delete that is refused for its lent id", story: "TestADeleteIsNotRefusedForItsLentID", symptom: "TRYAGAIN", edits: []edit{
		{"engine/forward/lend.go", "if !req.lent() ||", "if true ||"},
	}},
	{name: "a new link that shows room", story: "TestARestartBesideTheBrim", symptom: "status 1", edits: []edit{
		{"engine/link/link.go", "s.hear(p, frame.Untold,", "s.hear(p, 0,"}, noReserve,
	}},
	{name: "growth while no member has told of its room", story: "TestBrokenLinksBesideTheBrim", symptom: "status 1", edits: []edit{
		{"engine/execute/room.go", "return x.Links.Health.AnyUntold() &&", "return false &&"}, noReserve,
	}},
	{name: "a lost write that stays at the brim", story: "TestAMemberAtItsBrimUndoes", in: consensus, symptom: "node 1 holds", edits: []edit{
		{"paxos/room.go", "p.Alive && !p.DiskFull", "p.Alive"},
	}},
	{name: "lost writes that are undone without limit", story: "TestUndoingALostWrite", in: consensus, symptom: "node 1 holds", edits: []edit{
		{"paxos/room.go", "return n.DiskReserve", "return 1 << 30"},
	}},
	{name: "a reserve that goes to slots with room", story: "TestTheReserveIsOnly", in: consensus, symptom: "node 1 holds", edits: []edit{
		{"paxos/room.go", " || s.header.Majority(hasRoom)", " || false && s.header.Majority(hasRoom)"},
	}},
	{name: "a brim without a reserve", story: "TestAWriteThatMeetsTheBrimUnforeseen", symptom: "new: status", edits: []edit{
		noReserve,
	}},
	{name: "a large write that no longer counts once it is sent", story: "TestOwnersThatHearEachOtherLate", symptom: "values are stored", edits: []edit{
		{"engine/execute/underway.go", "x.Links.Answered(m.Peer) < h.at", "false"},
	}},
	{name: "moves that take all of a node's memory", story: "TestMovesLeaveTheLast", symptom: "new: OOM", edits: []edit{
		{"paxos/reconfigure.go", "case !p.NearlyFull:", "case !p.MemoryFull:"},
	}},
	{name: "a collection that grows at the brim", story: "TestFullMembersAreOfferedNoLongerCollection", edits: []edit{
		{"engine/execute/room.go", "if x.Links.Health.AnyFull() ||", "if false &&"},
	}},
	{name: "a late watch with a whole new deadline", story: "TestAWatchThatIsParkedLate", in: router, symptom: "it took", edits: []edit{
		{"engine/forward/park.go", "timing.AnswerWithin - overdue", "timing.AnswerWithin + 0*overdue"},
	}},
	{name: "a large delete that awaits dropped answers", story: "TestARegisterIsSpreadThough", in: consensus, symptom: "wait for good", edits: []edit{
		{"paxos/vouch.go", "(f.state == Current || f.holds(p))", "f.holds(p)"},
	}},
	{name: "listings that each take a turn", story: "TestNewFollowersOfManySlots", symptom: "status 2", edits: []edit{
		{"engine/execute/backlog.go", "b.turns[sideOf(&d.Operation)].Push(d)", "b.turns[onKeys].Push(d)"},
	}},
}

// noReserve alone is how release 7's members are. Beside those, an owner must not guess wrong.
var noReserve = edit{"paxos/room.go", "return n.DiskReserve", "return 0"}
