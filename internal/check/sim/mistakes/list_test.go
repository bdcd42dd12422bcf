package mistakes

// edit replaces the one place where old occurs in a file under internal/.
type edit struct{ file, old, new string }

// mistake is a known way to get the protocol wrong.
type mistake struct {
	name  string
	edits []edit
	// aim holds the options with which the simulator looks for it.
	aim string
	// story names a test that catches a mistake too rare for a search.
	story string
}

// keepLostElectors makes a campaign keep the promise of a peer that has gone.
var keepLostElectors = edit{"engine/campaign.go", "case el == nil:", "case el == nil || el.agrees:"}

var mistakes = []mistake{
	{name: "a read without a confirm", aim: "--scenes --faults=link-reset", edits: []edit{
		{"engine/round.go", "r.confirm = n.askToConfirm(s)", "defer n.release(s)"},
	}},
	{name: "a read of an unchosen state", aim: "--scenes --faults=wide-crash", edits: []edit{
		{"engine/round.go", "r.confirm = n.askToConfirm(s)", `
			if r.seq, r.confirm = l.chosen, n.askToConfirm(s); l.first != nil && l.last.confirm == 0 {
				r.next, l.first = l.first, r
				return
			}`},
	}},
	{name: "serving before the sweep", aim: "--scenes --faults=link-reset", edits: []edit{
		{"engine/lead.go", "n.sweepOwn(s)", `
			if n.sweepOwn(s); c.basis == byTrust {
				l.chosen = l.seq
				for i := range l.followers { l.followers[i].trusted = true }
				defer n.beginServing(s)
			}`},
	}},
	{name: "absence with no ballot", aim: "--scenes --faults=link-reset", edits: []edit{
		{"engine/merge.go", "view[j].ballot = electors[j].listing.floor", "view[j].ballot = table.Ballot{}"},
	}},
	{name: "a listing without tombstones", story: "TestADeletionOutlastsItsOwner", edits: []edit{
		{"engine/listing.go", "l.entries = r.Stamp()", "if !r.Live() { return }; l.entries = r.Stamp()"},
	}},
	{name: "a listing from a restarted acceptor", aim: "--scenes --faults=old-disk", edits: []edit{
		keepLostElectors,
		{"engine/contact.go", "p.alive, p.aliveAt = true, n.awake", `
			p.alive, p.aliveAt = true, n.awake
			for _, s := range n.known {
				switch c := s.campaign; {
				case c == nil || c.elector(p) == nil || c.elector(p).answered:
				case c.phase == surveying:
					n.send(p, appendRanges(n.begin(msgSurvey, s.id, c.epoch), c.ranges))
				case c.phase == merging:
					n.send(p, c.todo[0].append(n.begin(msgList, s.id, c.epoch)))
				}
			}`},
		{"engine/merge.go", "if s.promise != e.epoch {", "if s.promise > e.epoch {"},
	}},
	{name: "promising an equal epoch", aim: "--scenes --faults=link-reset", edits: []edit{
		{"engine/campaign.go", "agrees := e.epoch > s.promise", "agrees := e.epoch >= s.promise"},
	}},
	{name: "promises not confirmed before writing", story: "TestStalePromisesFromEveryMemberAreNoQuorum", edits: []edit{
		// Promises carry digests, and the survey is skipped if they agree.
		keepLostElectors,
		{"engine/campaign.go", "var owner NodeID", "dst = appendDigest(dst, s.registers.Digest()); var owner NodeID"},
		{"engine/campaign.go", "answer := readStanding(r)", `
			digest, answer := readDigest(r), readStanding(r)
			if s, el := n.awaited(e, preparing, r); el != nil && digest != s.registers.Digest() {
				s.campaign.differ = []bool{true}
			}`},
		{"engine/merge.go", "c.ranges = s.registers.Ranges()", `
			if c.differ == nil {
				n.mergeNext(s, c)
				return
			}
			c.ranges = s.registers.Ranges()`},
	}},
	{name: "trusting a restarted node", aim: "--scenes --faults=old-disk", edits: []edit{
		{"store/marker.go", "if !s.resumed {", "if s.stamp.incarnation == 0 {"},
	}},
	{name: "distrust that is not on disk", aim: "--scenes --faults=old-disk,crash,wide-crash", edits: []edit{
		{"store/old.go", "s.stamp.encode(block)", `
			written := s.stamp
			if s.read(block, stampOffset) == nil && decodeStamp(block).incarnation != 0 {
				written.incarnation = decodeStamp(block).incarnation
			}
			written.encode(block)`},
	}},
	{name: "a takeover by an untrusted majority", aim: "--scenes --faults=old-disk,wide-power-loss", edits: []edit{
		{"engine/quorum.go", "case c.survives(maxMembers, true):", "case c.survives(0, true):"},
	}},
	{name: "damage that keeps the floor", aim: "--scenes --faults=damaged-disk,wide-power-loss", edits: []edit{
		// Start-up skips the damaged commits and keeps the rest, untrusted.
		{"store/restore.go", "if f.number > s.last || !next.advance(f) {", `
			if f.intact && f.start == 0 && next.number < f.number && f.number <= s.last {
				next = cursor{number: f.number}
			}
			if f.number > s.last || !next.advance(f) {`},
		{"store/marker.go", "s.resumed = mark.Run != 0", "s.resumed = false && mark.Run != 0"},
	}},
	{name: "a grant before the header that names it is chosen", aim: "--scenes --faults=old-disk", edits: []edit{
		{"engine/catchup.go", "(chosen || m.named == l.founding)", "(chosen || true)"},
		{"engine/steer.go", "\treturn h.members != nil", "n.grantTrust(s); return h.members != nil"},
	}},
	{name: "a move without the joint phase", aim: "--scenes --faults=move", edits: []edit{
		{"engine/steer.go", "m.roles |= inNew", "m.roles = inBoth"},
		{"engine/steer.go", "m.roles &^= inNew", "m.roles = 0"},
	}},
	{name: "ending a move before the sweep", aim: "--scenes --faults=move", edits: []edit{
		// Only a member that has been swept answers for the joint header, so to
		// wait for the new members' answers is to wait for their sweep.
		{"engine/header.go", "return oldLead > 0 && newLead > 0", "return oldLead > 0"},
		{"engine/quorum.go", "[]roles{inOld, inNew}", "[]roles{inOld}"},
	}},
	{name: "a drop that keeps the floor", aim: "--scenes --faults=move", edits: []edit{
		{"engine/acceptor.go", "stance{promise: s.promise,", "stance{promise: s.promise, floor: s.floor, grant: s.grant,"},
	}},
	{name: "an acknowledged receipt dropped with no fence", aim: "--faults=crash,move", edits: []edit{
		{"register/acks.go", "b.fence = max(b.fence, r.time())", ""},
	}},
	{name: "an id that acknowledges itself", aim: "--faults=crash,link-reset", edits: []edit{
		{"register/acks.go", "latest(r.lane()) > r.time()", "latest(r.lane()) >= r.time()"},
	}},
	{name: "a new owner that takes inherited ids for new", aim: "--faults=crash,move", edits: []edit{
		{"register/acks.go", "b.env.Lanes, b.sealedLatest", "b.env.Lanes, 0"},
	}},

	{name: "a lost member that counts as present", story: "TestFormerMembersDoNotFoundASlotAgain", edits: []edit{
		{"engine/quorum.go", "case el == nil || !el.agrees || !el.witness:", `
			case m.peer.lost && withRestarted:
				restarted++
			case el == nil || !el.agrees || !el.witness:`},
	}},
	{name: "an empty member that counts as present", story: "TestFormerMembersDoNotFoundASlotAgain", edits: []edit{
		{"engine/quorum.go", " || !el.agrees || !el.witness:", " || !el.agrees:"},
	}},
	{name: "a grace that assumes no old disk", story: "TestOneOldDiskNeverDecides", edits: []edit{
		{"engine/quorum.go", "\treturn 1\n", "\treturn 0\n"},
	}},
	{name: "a permit although nodes are silent", story: "TestFormerMembersDoNotFoundASlotAgain", edits: []edit{
		{"cluster/rescue/rescue.go", "return silent > (copies-1)/2", "return false"},
	}},
	{name: "a permit for any incarnation", story: "TestAPermitSaysNothingOfADiskThatIsPutBackLater", edits: []edit{
		{"engine/quorum.go", " && el.peer.incarnation == v.Incarnation", ""},
	}},
	{name: "a recovery by each holder alone", aim: "--sagas --faults=move", edits: []edit{
		{"cluster/rescue/rescue.go", "p.give(quorum[:1], engine.Permit{Slot: c.slot, Kind: engine.Salvage, Quorum: quorum, Ballot: c.newest.Ballot})", `
			for i := range quorum {
				p.give(quorum[i:i+1], engine.Permit{Slot: c.slot, Kind: engine.Salvage, Quorum: quorum[i:i+1], Ballot: c.newest.Ballot})
			}`},
	}},
	{name: "an assumption without a leap", story: "TestAWrongAssumptionUsesNoEpochTwice", edits: []edit{
		{"engine/quorum.go", "return 1 + n.random.Uint32N(assumptionLeap)", "return 0"},
	}},
	{name: "an old disk that keeps its vote", aim: "--scenes --faults=copied-disk,resume", edits: []edit{
		{"engine/load.go", "if n.cfg.Old &&", "if false &&"},
	}},
	{name: "a marker that is not compared", aim: "--scenes --faults=old-disk-under-marker,resume", edits: []edit{
		{"store/old.go", "return MarkerKnowsMore", "return 0"},
	}},
	{name: "a copy that passes for its original", aim: "--scenes --faults=copied-disk,resume", edits: []edit{
		{"store/old.go", "case s.stamp.file != id:", "case false:"},
	}},
	{name: "a change time that is not compared", aim: "--scenes --faults=overwritten-disk,resume", edits: []edit{
		{"store/old.go", "case changed > s.stamp.writesUntil:", "case false:"},
	}},
}
