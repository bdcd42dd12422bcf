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
	// in is the story's package, if not the simulator, and symptom what the story then
	// reports, if not a wrong answer.
	in, symptom string
}

// keepLostElectors makes a campaign keep the promise of a peer that has gone.
var keepLostElectors = edit{"paxos/candidate.go", "case el == nil:", "case el == nil || el.agrees:"}

// matchAnyDigest has every trusted member say that its copy is the candidate's.
var matchAnyDigest = edit{"paxos/match.go", " || digest != s.registers.Digest()", ""}

// explorer is the package of the exhaustive search.
const explorer = "../../explore"

// consensus is the package of Paxos alone.
const consensus = "../../../server/paxos"

// agents is the package that runs the cluster.
const agents = "../../../server/cluster"

// hub is the package that joins shards to links.
const hub = "../../../server/engine/hub"

// router is the package that takes requests to owners.
const router = "../../../server/engine/forward"

// registers is the package that tries every order of an id's attempts.
const registers = "../../../server/register"

// Both the simulator and that package must catch these.
var (
	everyLaneAcknowledges = edit{"../op/encoding.go", "command = encoded[idSize:]", "if command = encoded[idSize:]; id.Form == PlainAt { id.Form = Acking }"}
	ignoreOldFence        = edit{"register/fences.go", "id.Form != op.Lasting && id.Time <= f.old", "false"}
)

// Both the simulator and the search must catch these.
var (
	countLost = edit{"paxos/basis.go", "case el == nil || !el.agrees || !el.onceTrusted ||", `
		case m.Peer.Decommissioned && withRestarted:
			restarted++
		case el == nil || !el.agrees || !el.onceTrusted ||`}
	ignoreCounts    = edit{"paxos/poll.go", "m.Promises != d.promises {", "false {"}
	countEmpty      = edit{"paxos/basis.go", " || !el.agrees || !el.onceTrusted ||", " || !el.agrees ||"}
	growPastSilence = edit{"cluster/growth/growth.go", "!answered || answer.Small", "answered && answer.Small"}
	skipJoint       = []edit{
		{"paxos/reconfigure.go", "return m.Roles | quorum.InNew", "return quorum.InBoth"},
		{"paxos/reconfigure.go", "return m.Roles &^ quorum.InNew", "return 0"},
	}
	growPastLoss = edit{"cluster/growth/growth.go", "!s.GivenUp && ", ""}
	nameAlone    = edit{"paxos/naming.go", "el.answered = !h.Has(el.peer)", "el.answered = el.peer != s.node.self"}
	recoverAlone = edit{"cluster/rescue/rescue.go", "p.give(quorum[:1], permit)", `
			for i := range quorum {
				p.give(quorum[i:i+1], engine.Permit{Slot: c.slot, Kind: engine.Salvage, Quorum: quorum[i:i+1], Ballot: c.newest.Ballot})
			}`}
)

var anyIncarnation = []edit{
	{"paxos/basis.go", " && el.peer.Incarnation == v.Incarnation", ""},
	{"paxos/basis.go", "slices.Contains(voters, Voter{m.Peer.ID, m.Peer.Incarnation})", "true"},
}

var (
	countSuperseded = []edit{
		{"paxos/superseded.go", "return el.onceTrusted && m.Naming()", "return false && m.Naming()"},
		{"cluster/rescue/rescue.go", "; c.superseded(r) {", "; false {"},
	}
	noPast      = edit{"paxos/superseded.go", "if !s.hasEarlierGrant() {", "if s != nil {"}
	noRenaming  = edit{"paxos/quorum/doubt.go", "&& !checked", "&& !checked && false"}
	anySize     = edit{"paxos/quorum/header.go", "return voters < replicas-1", "return false"}
	resumeDoubt = edit{"cluster/rescue/cases.go", " && !r.InDoubt }", " }"}
)

var mistakes = []mistake{
	{name: "a split that loses an entry", story: "ListsLastingMembers", in: registers, symptom: "pages list", edits: []edit{
		{"collection/leaves/change.go", "m.insertLeaf(i+1, entries[at:], count-kept)", `
			next := skip(entries, at, 1)
			m.count, m.size = m.count-1, m.size-(next-at)
			m.insertLeaf(i+1, entries[next:], count-kept-1)`},
	}},
	{name: "a directory that outlasts its abandoned copy", story: "AbandonedCopy", in: registers, symptom: "FAIL: TestAnAbandoned", edits: []edit{
		{"collection/leaves/undo.go", "m.steps, m.sealed = append(m.steps, s), false", "m.steps = append(m.steps, s)"},
	}},
	{name: "an old score left behind", edits: []edit{
		{"collection/index.go", "c.entries.Delete(c.entries.Find(c.scoreKey(old[:], s.member)))", ""},
	}},
	{name: "a failed script that keeps a leaf", story: "ShipsOnlyItsLeaves", in: registers, symptom: "a failed script changes leaves", edits: []edit{
		{"register/content.go", "r.members.Undo(c.mark)", ""},
	}},
	{name: "leaves that never join", story: "LeavesJoin", in: registers, symptom: "members take", edits: []edit{
		{"collection/leaves/change.go", "> m.limit()/4", "> 0"},
	}},
	{name: "a read without a confirm", aim: "--scenes --faults=link-reset", edits: []edit{
		{"paxos/leader.go", "if l.seq == since {", "if false {"},
	}},
	{name: "a read of an unchosen state", aim: "--scenes --faults=wide-crash", edits: []edit{
		{"paxos/leader.go", "return Barrier{l.seq, l.asked}", "return Barrier{l.chosen, l.asked}"},
		{"engine/execute/round.go", "if t.first == nil {", `
			if t.first != nil && t.repliedAt == t.leader.Seq() {
				r.next, t.first = t.first, r
				return
			}
			if t.first == nil {`},
	}},
	{name: "replying before the sweep", story: "TestSmallWorlds/a_duel", in: explorer, edits: []edit{
		{"paxos/candidate.go", "l.emit(Elected, nil, 0)", `
			l.emit(Elected, nil, 0)
			if c.basis == byTrust {
				for i := range l.followers { l.followers[i].trusted = l.followers[i].peer.Alive }
				l.choose(l.seq)
			}`},
	}},
	{name: "patches that are believed without their digest", story: "FindsEachChosenWriteWhoeverMissedIt", in: "../../../server/paxos", symptom: "holds swept", edits: []edit{
		{"paxos/patch.go", "s.registers.Digest() != latest.copy.Digest || ", ""},
	}},
	{name: "a latest copy that ignores inexact ones", story: "AMemberThatCannotSayHowFarItIs", in: "../../../server/paxos", symptom: "holds k", edits: []edit{
		{"paxos/patch.go", "case other.Highest.Epoch == 0:", "case other.Through.Epoch == 0:\ncase false:"},
	}},
	{name: "a merge that passes over a member that is behind", story: "ALaggardsLastAccepts", in: consensus, symptom: "holds", edits: []edit{
		{"paxos/patch.go", "beyond = append(beyond, other)", "_ = other"},
	}},
	{name: "a vouch under an earlier epoch", story: "SmallWorlds/^vouching$", in: explorer, symptom: "finishes an earlier write", edits: []edit{
		{"paxos/vouch.go", "same := r.Live() && r.FirstBallot()", "same := r.FirstBallot()"},
		{"paxos/vouch.go", "same && s.effective(r).Epoch == ballot.Epoch", "same"},
	}},
	{name: "a vouch that stands for later states", story: "AVouchCountsOnlyForTheStateThatItIsAbout", in: consensus, symptom: "is chosen", edits: []edit{
		{"paxos/voucher.go", "max(e.held, m.Seq)", "l.seq"},
	}},
	{name: "a sweep that a vouch chooses", story: "SmallWorlds/^vouching$", in: explorer, symptom: "epoch", edits: []edit{
		{"paxos/vouch.go", "swept: l.chosen > 0", "swept: true"},
	}},
	{name: "a move that ends before the new members have all", story: "AMoveEndsOnlyWhenMostNewMembers", in: consensus, symptom: "has ended", edits: []edit{
		{"paxos/vouch.go", "l.vouching == nil || t.Won()", "true"},
	}},
	{name: "vouching that begins after a forgotten removal", story: "NoVouchingHidesARemoval", in: consensus, symptom: "is chosen", edits: []edit{
		{"paxos/vouch.go", "l.serving && l.chosen < s.hard.floor.Seq", "false"},
	}},
	{name: "vouching that begins after a read", story: "NoVouchingPassesAReadThatRanBefore", in: consensus, symptom: "is answered", edits: []edit{
		{"paxos/vouch.go", "case l.serving && l.chosen == 0:", "case l.chosen == 0:\ncase false:"},
	}},
	{name: "an operation on a register that is not settled", story: "TestAReadOfALargeSlotBeatsAnUnfinishedWrite", edits: []edit{
		{"engine/execute/settle.go", " || !x.settleAll(t, o)", ""},
	}},
	{name: "absence with no ballot", aim: "--scenes --faults=link-reset", edits: []edit{
		{"paxos/merge.go", "view[j].Ballot = electors[j].listing.Floor", "view[j].Ballot = table.Ballot{}"},
	}},
	{name: "a listing without tombstones", story: "TestADeletionOutlastsItsOwner", edits: []edit{
		{"paxos/patch.go", "if records++; ", "if !r.Live() { continue }; if records++; "},
		{"paxos/delta/listing.go", "l.addEntry(Entry", "if !r.Live() { return }; l.addEntry(Entry"},
	}},
	{name: "a listing from a restarted acceptor", aim: "--scenes --faults=old-disk", edits: []edit{
		keepLostElectors,
		{"paxos/node.go", "if l := s.leader; l != nil && l.follower(p) != nil {", `
			switch c := s.candidate; {
			case c == nil || c.elector(p) == nil || c.elector(p).answered:
			case c.phase == surveying:
				s.send(p, c.epoch, &msg.Survey{Ranges: c.ranges})
			case c.phase == merging:
				s.send(p, c.epoch, &msg.List{Span: c.todo[0]})
			}
			if l := s.leader; l != nil && l.follower(p) != nil {`},
		{"paxos/acceptor.go", "if s.hard.promise != epoch {", "if s.hard.promise > epoch {"},
	}},
	{name: "promising an equal epoch", story: "TestSmallWorlds/a_duel", in: explorer, edits: []edit{
		{"paxos/acceptor.go", "agrees := epoch > s.hard.promise", "agrees := epoch >= s.hard.promise"},
	}},
	{name: "a first sweep that counts though it was refused", story: "TestAFirstSweepWithAnotherDigest", in: "../../../server/paxos", symptom: "the answer excepts", edits: []edit{
		{"paxos/node.go", "onAdopt(from, e.Epoch, m))", "onAdopt(from, e.Epoch, m) || true)"},
	}},
	{name: "a match that ignores the digest", story: "TestSmallWorlds/a_duel", in: explorer, edits: []edit{matchAnyDigest}},
	{name: "a match that hides a later naming", story: "TestAMatchDoesNotCountOnce", in: "../../../server/paxos", symptom: "a forgotten promise", edits: []edit{matchAnyDigest}},
	{name: "no survey though an elector differs", story: "TestSmallWorlds/a_duel", in: explorer, edits: []edit{
		{"paxos/match.go", "return el.agrees && !el.matches", "return false"},
	}},
	{name: "promises not confirmed before writing", story: "TestStalePromisesFromEveryMemberAreNoQuorum", edits: []edit{
		// The survey is skipped. In the story the copies are alike, as promises with digests would show.
		// The naming would confirm the promises too.
		keepLostElectors, nameAlone,
		{"paxos/merge.go", "c.ranges = c.slot.registers.Ranges()", `
			if c.basis == byAll || c.basis == byTrust && c.electors[0].grant.Epoch == 0 {
				c.mergeNext()
				return
			}
			c.ranges = c.slot.registers.Ranges()`},
	}},
	{name: "a copy that is kept from before its state was proposed", story: "TestALateAcceptDoesNotReplaceACopy", in: "../../../server/paxos", symptom: "holds", edits: []edit{
		{"paxos/copy.go", "return c.FirstBallot.Max(table.Ballot{Epoch: c.Ballot.Epoch, Seq: adoptionSeq})", "return table.Ballot{Epoch: c.Ballot.Epoch, Seq: adoptionSeq}"},
	}},
	{name: "an accept below the effective ballot", story: "TestALateAcceptUndoesNoWrite", edits: []edit{
		{"paxos/acceptor.go", "if !s.effective(place.Record()).Max(s.hard.droppedAt).Less(c.Ballot) {", "if false {"},
	}},
	// No client can see this one. The engine changes the header before it removes a
	// register, so a slot's digest never comes back, and no late sweep fits. Consensus does not rely on that.
	{name: "a sweep below the highest ballot", story: "TestALateSweepDoesNotLowerTheFloor", in: "../../../server/paxos", symptom: `holds k="removed"`, edits: []edit{
		{"paxos/acceptor.go", " || ballot.Less(s.highest) ||", " ||"},
		{"paxos/acceptor.go", "s.assert(!ballot.Less(s.hard.floor),", "s.assert(true,"},
	}},
	{name: "a drop below the highest ballot", story: "TestALateDropLosesNoWrite", edits: []edit{
		{"paxos/acceptor.go", "case !ballot.Less(s.highest):", "default:"},
	}},
	// The slot is then left with no quorum, although only one node has failed.
	{name: "a drop before its header is chosen", story: "TestAMoveOutlastsItsOwnerAtTheLastStep", symptom: "expected ok", edits: []edit{
		{"paxos/reconfigure.go", " && !s.header.Has(p) && l.HeaderChosen() {", " && !s.header.Has(p) {"},
	}},
	{name: "a tombstone before its header is chosen", story: "TestVersionsRiseThoughTheHeaderOfARemovalIsLost", edits: []edit{
		{"paxos/reconfigure.go", "h.Bases || !l.HeaderChosen() {", "h.Bases {"},
		{"engine/execute/tidy/collect.go", "!l.Serves() || !l.HeaderChosen() {", "!l.Serves() {"},
	}},
	{name: "a batch answer that hides a refusal", story: "TestSmallWorlds/any_order", in: explorer, edits: []edit{
		{"paxos/batch.go", "Except: r.refused", "Except: nil"},
	}},
	{name: "a cohort that decides by its old set of followers", story: "TestHeldAnswersCountByTheHeader", in: consensus, edits: []edit{
		{"paxos/cohort.go", "if q.leader.set == c.set {", "if true {"},
	}},
	{name: "a held answer that outlasts its link", story: "TestAHeldAnswerEndsWithItsLink", in: consensus, edits: []edit{
		{"paxos/batch.go", "c.agreed &^= c.set.seatOf(p)", "_ = c"},
	}},
	{name: "a poll whose count is ignored", aim: "--scenes --faults=link-reset", edits: []edit{ignoreCounts}},
	{name: "a poll whose count is ignored, in a small world", story: "TestSmallWorlds/polls_in_any_order", in: explorer, edits: []edit{ignoreCounts}},
	{name: "a poll that speaks for one shard", aim: "--scenes --faults=link-reset", edits: []edit{
		{"engine/node.go", "n.paxos.Promises = links.Promises()", "if shard == 0 { n.paxos.Promises = links.Promises() }"},
	}},
	{name: "a poll that outlasts its era", story: "TestSmallWorlds/polls_in_any_order", in: explorer, edits: []edit{
		{"paxos/poll.go", "for d != nil && d.owes[polls].Len() > 0 {", "for false {"},
	}},
	{name: "an oath from an earlier era", story: "TestAYesFromBeforeAPromise", in: consensus, edits: []edit{
		{"paxos/poll.go", "if c.era != b.era || c.set.decides(c.set.own)", "if c.set.decides(c.set.own)"},
	}},
	{name: "an oath that not every member has given", story: "TestAPollSpeaksOnlyForMembers", in: consensus, edits: []edit{
		{"paxos/cohort.go", "c.agreed == c.set.others()", "c.set.decides(c.agreed|c.set.own)"},
	}},
	{name: "a batch answer before the sync", aim: "--scenes --faults=wide-power-loss", edits: []edit{
		{"engine/hub/answers.go", "h.encode(&h.stored), b.after)", "h.encode(&h.stored), 0)"},
	}},
	{name: "trusting a restarted node", aim: "--scenes --faults=old-disk", edits: []edit{
		{"store/marker.go", "if !keepIncarnation {", "if s.runRecord.incarnation == 0 {"},
	}},
	{name: "distrust that is not on disk", aim: "--scenes --faults=old-disk,crash,wide-crash", edits: []edit{
		{"store/old.go", "s.runRecord.encode(block)", `
			written := s.runRecord
			if s.read(block, runRecordOffset) == nil {
				if before, _ := decodeRunRecord(block); before.incarnation != 0 {
					written.incarnation = before.incarnation
				}
			}
			written.encode(block)`},
	}},
	{name: "a takeover by an untrusted majority", aim: "--scenes --faults=old-disk,wide-power-loss", edits: []edit{
		{"paxos/basis.go", "case c.survives(quorum.MaxMembers, true):", "case c.survives(0, true):"},
	}},
	{name: "damage that keeps the floor", aim: "--scenes --faults=damaged-disk,wide-power-loss", edits: []edit{
		// Start-up skips the damaged commits and keeps the rest, untrusted.
		{"store/restore.go", "if f.number > s.last || !next.advance(f) {", `
			if f.intact && f.start == 0 && next.number < f.number && f.number <= s.last {
				next = cursor{number: f.number}
			}
			if f.number > s.last || !next.advance(f) {`},
		{"store/marker.go", "return run != 0 &&", "return false &&"},
	}},
	{name: "a grant before the header that names it is chosen", story: "TestSmallWorlds/a_late_permit", in: explorer, edits: []edit{
		{"paxos/reconfigure.go", "(chosen || elector)", "(chosen || elector || true)"},
		{"paxos/reconfigure.go", "\treturn h.Members != nil", "l.grantTrust(); return h.Members != nil"},
	}},
	{name: "a move without the joint phase", aim: "--scenes --faults=move", edits: skipJoint},
	{name: "ending a move before the sweep", aim: "--scenes --faults=move", edits: []edit{
		// Only a member that has been swept answers for the joint header, so to
		// wait for the new members' answers is to wait for their sweep.
		{"paxos/quorum/header.go", "return t.oldLead > 0 && t.newLead > 0", "return t.oldLead > 0"},
		{"paxos/basis.go", " && c.survivesIn(quorum.InNew, oldDisks, withRestarted)", ""},
	}},
	{name: "a drop that keeps the floor", story: "TestLateMessagesDoNotRefillADroppedSlot", in: "../../../server/paxos", symptom: "has set a floor", edits: []edit{
		{"paxos/acceptor.go", "hardState{promise: s.hard.promise,", "hardState{promise: s.hard.promise, floor: s.hard.floor, grant: s.hard.grant,"},
	}},
	{name: "an acknowledged receipt dropped with no fence", aim: "--faults=crash,move", edits: []edit{
		{"register/acks.go", "b.fences.cover(r.receipt)", ""},
	}},
	{name: "receipts that age while disks stall", story: "TestReceiptsAgeOnlyWhile", symptom: "the id has expired: true", edits: []edit{
		{"paxos/served.go", "return !m.Peer.Lagging", "return true"},
	}},
	{name: "a late disk that tells no peer", story: "TestReceiptsAgeOnlyWhileAMajoritysCommits", symptom: "the id has expired: true", edits: []edit{
		{"engine/link/health/health.go", "frame.Late|frame.Stalled", "frame.Stalled"},
	}},
	{name: "the start of a late commit that counts as served", story: "TestReceiptsAgeOnlyWhileAMajoritysCommits", symptom: "the id has expired: true", edits: []edit{
		{"engine/persist/disk.go", "timing.AnswerWithin + 2*timing.IdleTick", "timing.IdleTick"},
	}},
	{name: "a wait behind another commit that counts as served", story: "TestReceiptsAgeOnlyWhileAMajoritysCommits", symptom: "the id has expired: true", edits: []edit{
		{"engine/persist/disk.go", "d.queuedAt = d.neededAt", ""},
	}},
	{name: "a past that drops an incarnation in silence", story: "TestDisksThatRebootVeryOften", symptom: "FAIL: TestDisksThatRebootVeryOften", edits: []edit{
		{"store/marker.go", "past[0] = forgotten", ""},
	}},
	{name: "an original that stays below its clone's position", story: "TestAnOriginalThatHasReplacedItsClone", symptom: "was trusted, yet", edits: []edit{
		{"paxos/acceptor.go", "s.node.Regranted()", ""},
	}},
	{name: "a replaced original that leaps above its clone", story: "TestAReplacedOriginalDoesNotCost", symptom: "the clone has lost nothing, yet", edits: []edit{
		{"engine/outrun.go", "s.Trusted() && s.Served()", "true"},
	}},
	{name: "a disk that stays below a note", story: "TestADiskThatHasItsPlaceGoesAbove", symptom: "was trusted, yet", edits: []edit{
		{"engine/outrun.go", "s.Trusted() && s.Served()", "false"},
	}},
	{name: "a plain lane that acknowledges", story: "TestAPlainLaneThatGoesOn", edits: []edit{everyLaneAcknowledges}},
	{name: "a plain lane that acknowledges, in every order", story: "TestEveryOrderOfAttempts/a_plain_lane_", in: registers, edits: []edit{everyLaneAcknowledges}},
	{name: "an old fence that lets plain lanes pass, in every order", story: "TestEveryOrderOfAttempts/a_plain_lane,_upgraded", in: registers, edits: []edit{ignoreOldFence}},
	{name: "a chained id that runs alone", story: "TestAChainedWriteNeverRunsAlone", edits: []edit{
		{"register/once.go", "case !follows:", "case !follows && false:"},
	}},
	{name: "a chained id that runs alone, in a storm", aim: "--chains", edits: []edit{{"register/once.go", "case !follows:", "case !follows && false:"}}},
	{name: "a chained id that follows a closed one", story: "TestAnIDWithTheSecondLink", in: registers, symptom: "TRYAGAIN", edits: []edit{
		{"register/once.go", "!resp.Withholds(first.Text)", `(!resp.Withholds(first.Text) || bytes.HasPrefix(first.Text, []byte("NOTAPPLIED")))`},
	}},
	{name: "a fence's refusal without a receipt", story: "TestEveryOrderOfAttempts/a_declared_lane_that_ends", in: registers, edits: []edit{
		{"register/once.go", "r.receipts.add(&id, 0, closedReply)", ""},
	}},
	{name: "a receipt that denies what an old fence hides", story: "TestEveryOrderOfAttempts/a_plain_lane,_upgraded", in: registers, edits: []edit{
		{"register/once.go", "r.receipts.mayHaveRun(o.ID, saved)", "false"},
	}},
	{name: "an old fence that hides a receipt", story: "TestEveryOrderOfAttempts/a_plain_lane,_upgraded", in: registers, edits: []edit{
		{"register/receipts.go", "case latest != nil && latest.time() == id.Time:", "case latest != nil && latest.time() == id.Time && b.fences.refusal(id, 0) != op.IDExpired:"},
	}},
	{name: "a deleted key whose fence is lost", story: "TestOneLaneEmptiesAFullNode", in: "../../../server/engine", edits: []edit{
		{"paxos/quorum/header.go", "if h.Fence != 0 {", "if false {"},
	}},
	{name: "an id that acknowledges itself", aim: "--faults=crash,link-reset", edits: []edit{
		{"register/acks.go", "next.time > r.time()", "next.time >= r.time()"},
	}},
	{name: "a new owner that takes inherited ids for new", aim: "--faults=crash,move", edits: []edit{
		{"register/acks.go", "b.env.Lanes, b.sealedLatest", "b.env.Lanes, 0"},
	}},

	{name: "a lost member that counts as present", story: "TestFormerMembersDoNotFoundASlotAgain", edits: []edit{countLost}},
	{name: "an empty member that counts as present", story: "TestFormerMembersDoNotFoundASlotAgain", edits: []edit{countEmpty}},
	{name: "a naming that only the named have stored", story: "TestACopyAndItsOriginalNeverBothCount", edits: []edit{nameAlone}},
	{name: "a naming that only the named have stored in raids", aim: "--raids", edits: []edit{nameAlone}},
	{name: "a naming that only the named have stored, by search", story: "TestSmallWorlds/a_copy", in: explorer, edits: []edit{nameAlone}},
	{name: "a lost member that counts as present, by search", story: "TestSmallWorlds/a_former_member", in: explorer, edits: []edit{countLost}},
	{name: "an empty member that counts as present, by search", story: "TestSmallWorlds/empty_disks", in: explorer, edits: []edit{countEmpty}},
	{name: "a recovery by each holder alone, by search", story: "TestSmallWorlds/a_recovery", in: explorer, edits: []edit{recoverAlone}},
	{name: "a permit although one other node is silent", story: "TestSmallWorlds/a_former_member", in: explorer, edits: []edit{
		{"cluster/rescue/rescue.go", "len(s.unheard(c)) == 0 && c.most(isOnceTrusted)", "len(s.Silent) <= 1 && !slices.ContainsFunc(s.Silent, c.votes) && c.most(isOnceTrusted)"},
	}},
	{name: "a finish that leaves an absent node its links", story: "TestNoLinkLeadsFrom", in: agents, symptom: "may keep a link", edits: []edit{
		{"cluster/upgrade.go", "madeAt < r.Finishing &&", "false &&"},
	}},
	{name: "an absent node that keeps its links after a finish", story: "TestNoLinkLeadsFrom", in: agents, symptom: "may keep a link", edits: []edit{
		{"cluster/upgrade.go", "&& !outdated", "&& (true || outdated)"},
	}},
	{name: "a vacated node that excuses others", story: "TestSmallWorlds/a_permit$", in: explorer, edits: []edit{
		{"cluster/rescue/rescue.go", "slices.Contains(s.Vacated, id)", "len(s.Vacated) > 0"},
	}},
	{name: "a growth that ends without a silent node", story: "TestAGrowthDoesNotEndWhile", edits: []edit{growPastSilence}},
	{name: "a growth that ends without a silent node, by search", story: "TestChangesOfTheReplicas/a_growth$", in: explorer, edits: []edit{growPastSilence}},
	{name: "a growth that ends though a member has missed it", story: "TestChangesOfTheReplicas/a_growth$", in: explorer, edits: []edit{
		{"cluster/growth/growth.go", "!answered || answer.Small", "!answered || answer.Small && false"},
	}},
	{name: "a growth that forgets a loss", story: "TestAGrowthDoesNotEndWithoutAWord", edits: []edit{growPastLoss}},
	{name: "a growth that forgets a loss, by search", story: "TestChangesOfTheReplicas/a_growth_after_a_loss", in: explorer, edits: []edit{growPastLoss}},
	{name: "a growth without a joint header", story: "TestChangesOfTheReplicas/a_takeover_in_a_growth", in: explorer, edits: skipJoint},
	{name: "replicas that rise before the moves", story: "TestASlotThatHasYetToGrow", symptom: "expected ", edits: []edit{
		{"cluster/clustermap/replicas.go", "return c.Growth.From\n", "return c.Replicas\n"},
	}},
	{name: "a horizon that is worked out from the window", story: "TestNoChangeOfTheWindow", edits: []edit{
		{"register/receipts.go", "case id.Time <= max(b.horizon, b.env.BaseHorizon):", "case id.Time <= b.env.Wall-b.env.Window.Microseconds():"},
	}},
	{name: "a permit that vouches for those it does not name", story: "TestAPermitVouchesForNoMember", in: "../../../server/paxos", symptom: "has counted", edits: []edit{
		{"paxos/basis.go", "c.vouchedFor(permit.Quorum, permit.Wary):", "c.survives(0, true):"},
	}},
	{name: "a permit that outlasts its header", story: "TestSmallWorlds/a_permit_and_a_move", in: explorer, edits: []edit{
		{"paxos/permit.go", "p.Ballot.Less(c.headerBallot) {", "p.Ballot.Less(c.headerBallot) && p.Kind != Resume {"},
	}},
	{name: "a grace that assumes no old disk", story: "TestOneOldDiskNeverDecides", edits: []edit{
		{"paxos/basis.go", "\treturn 1\n", "\treturn 0\n"},
	}},
	{name: "a permit although nodes are silent", story: "TestFormerMembersDoNotFoundASlotAgain", edits: []edit{
		{"cluster/rescue/rescue.go", "len(s.unheard(c)) == 0 && c.most(isOnceTrusted)", "c.most(isOnceTrusted)"},
	}},
	{name: "a permit for any incarnation", story: "TestAPermitSaysNothingOfADiskThatIsPutBackLater", edits: anyIncarnation},
	{name: "a permit for any incarnation, by search", story: "TestSmallWorlds/a_former_member", in: explorer, edits: anyIncarnation},
	{name: "a recovery by each holder alone", aim: "--sagas --faults=move", edits: []edit{recoverAlone}},
	{name: "an assumption without a leap", story: "TestAWrongAssumptionUsesNoEpochTwice", edits: []edit{
		{"paxos/basis.go", "return 1 + random.Uint32N(assumptionLeap)", "return 0"},
	}},
	{name: "an old disk that keeps its vote", aim: "--scenes --faults=copied-disk,resume", edits: []edit{
		{"paxos/record.go", "if old &&", "if false &&"},
	}},
	{name: "a marker that is not compared", aim: "--scenes --faults=old-disk-under-marker,resume", edits: []edit{
		{"store/old.go", "return MarkerKnowsMore", "return 0"},
	}},
	{name: "a copy that passes for its original", aim: "--scenes --faults=copied-disk,resume", edits: []edit{
		{"store/old.go", "case s.runRecord.file != id:", "case false:"},
	}},
	{name: "a change time that is not compared", aim: "--scenes --faults=overwritten-disk,resume", edits: []edit{
		{"store/store.go", "&& changed > s.runRecord.writesUntil &&", "&& changed < 0 &&"},
	}},
	{name: "a late change that is only a doubt", story: "TestFilesThatAreAllOverwritten", edits: []edit{
		{"store/old.go", "case late && !s.stoppedWithinLease():", "case false:"},
	}},
	{name: "a pulse that excuses every late change", story: "TestFilesThatAreAllOverwritten", edits: []edit{
		{"store/pulse.go", "exists && at <= s.runRecord.writesUntil &&", "exists && at >= 0 &&"},
	}},
	{name: "a lent id without a receipt", aim: "--faults=crash,link-reset", edits: []edit{
		{"register/lent.go", "r.receipts.add(&o.ID, 0, kept)", "_ = kept"},
	}},
	{name: "a new id for each try", story: "TestForwardedWritesWithoutIDsRideOutAFailover", edits: []edit{
		{"engine/forward/lend.go", "if req.repeatable() ||", "if req.Kind != Write ||"},
	}},
	{name: "a lent write that runs behind a later one", aim: "--faults=crash,link-reset", edits: []edit{
		{"engine/execute/execute.go", "return !x.openAlone(t, o.Key, o.Hash).register.RanLent(o.Op)", "return false"},
	}},
	{name: "a resending behind a later request that was answered", aim: "--faults=link-reset", edits: []edit{
		{"engine/forward/order.go", "status == OK || status == Unknown", "status == Unknown"},
	}},
	{name: "a resending behind a later write that was given up", story: "ALaterWriteThatWasGivenUp", edits: []edit{
		{"engine/forward/order.go", "status == OK || status == Unknown", "status == OK"},
	}},
	{name: "no warning to a try that was turned away", story: "TestATryThatWasTurnedAway", in: router, symptom: "behind the write", edits: []edit{
		{"engine/forward/resend.go", "!t.overtaken && writesBehind.meets(req)", "false"},
	}},
	{name: "an expiry by the own wall clock", story: "TestOneWrongClockEndsNoLockEarly", edits: []edit{
		{"engine/link/timeofday/vote.go", "c.OwnWall\n\tif v.held {", "c.OwnWall\n\tif false {"},
	}},
	{name: "a deadline by the slower of two clocks", story: "TestADeadlineThatAPowerCutLeavesWide", in: registers, symptom: "ended early", edits: []edit{
		{"register/expiry.go", "(env.Wall + env.MayLag) / 1000", "env.Wall / 1000"},
	}},
	{name: "a time of day by the faster of two clocks", story: "TestAnExpiryAtATimeOfDayGoesByTheSlower", in: registers, symptom: "GET k: got nil", edits: []edit{
		{"register/expiry.go", "*1000 - (env.Wall - env.MayLead), deadline", "*1000 - env.Wall, deadline"},
	}},
	{name: "a time of day on which no majority agrees", story: "TestOfTwoClocksThatDisagree", edits: []edit{
		{"register/expiry.go", "r.needTimeOfDay()", ""},
	}},
	{name: "a key that a script has found is left out of its bundle", story: "TestAScriptIsNotTornFromAKeyThatItHasFound", edits: []edit{
		{"engine/execute/unfinished.go", "append(p.needed, o), ", "p.needed, "},
	}},
	{name: "an expiry without a margin", story: "TestAFastMonotonicClock", edits: []edit{
		{"register/expiry.go", "e.left += e.margin", ""},
	}},
	{name: "an idle disk that does not learn the time", story: "TestALeaseCountsTheIdleTime", edits: []edit{
		{"engine/persist/disk.go", "Usage().Timed > 0", "Usage().Timed < 0"},
	}},
	{name: "a scan that does not store an end", story: "TestAKeyThatAScanHasLeftOut", edits: []edit{
		{"engine/execute/scan.go", "x.openKey(t, key)", "_ = key"},
	}},
	{name: "a monotonic clock that outlasts its boot", aim: "--faults=wide-power-loss", edits: []edit{
		{"engine/persist/clock.go", "if boot == l.boot {", "if l.boot != 0 {"},
	}},
	{name: "a monotonic clock that ends with its process", story: "TestLocksEndOnTimeAfterAllProcessesRestart", edits: []edit{
		{"engine/api.go", "cmp.Or(c.Boot, c.Run)", "c.Run"},
	}},
	{name: "a carried state without its date", aim: "--faults=wide-crash", edits: []edit{
		{"engine/persist/carry.go", "&c.change, r.When())", "&c.change, table.When{})"},
	}},
	{name: "a rebooted member that asks for no ages", story: "TestLocksEndOnTimeThroughRollingReboots", edits: []edit{
		{"engine/events.go", "n.dater.Doubt(s)", ""},
	}},
	{name: "an overdue key that is served", story: "TestAWriteKeepsTheOutageOpen", in: "../../../server/register", symptom: "want -TRYAGAIN", edits: []edit{
		{"register/oldformat.go", "e.left > soonest", "false"},
	}},
	{name: "an unconverted expiry that goes by the time of day", story: "TestAKeyThatWasNotConverted", edits: []edit{
		{"register/oldformat.go", "soonest, _ := e.byTimeOfDay(env)", "soonest, latest := e.byTimeOfDay(env)\n\te.left = min(e.left, latest)"},
	}},
	{name: "a write that settles a disputed expiry", story: "TestAWriteKeepsTheOutageOpen", in: "../../../server/register", symptom: "want -TRYAGAIN", edits: []edit{
		{"register/oldformat.go", "return e.unsure || ", "return "},
	}},
	{name: "a dispute by the slower of two clocks", story: "TestASlowOwnerServesNoOldExpiry", edits: []edit{
		{"register/dispute.go", "left - env.MayLag - ", "left - "},
	}},
	{name: "an outage that is not stored", story: "TestAHeaderKeepsItsOutage", in: "../../../server/paxos/quorum", symptom: "the outage is", edits: []edit{
		{"paxos/quorum/header.go", "if h.Outage.Epoch != 0 {", "if false {"},
	}},
	{name: "a register that counts as stored anew with only its newest part", story: "TestAPartIsCarriedThough", in: "../../../server/engine/persist", symptom: "lacks parts", edits: []edit{
		{"table/slot.go", "when.Commit = held.When().Commit", "_ = held"},
	}},
	{name: "an echo of a read from before a write", story: "TestOnlyTheSameReadOfTheSameState", edits: []edit{
		{"engine/execute/echo.go", "follows := ", "follows := true || "},
	}},
	{name: "a read that shares a try from before it began", story: "TestAReadSharesNoTry", in: "../../../server/engine/forward", symptom: "the end of a batch", edits: []edit{
		{"engine/forward/share.go", " && ahead.transit.batch == r.batch", ""},
	}},
	{name: "writes that do not pay for their garbage", story: "TestCollectionKeepsUpThroughAFailover", symptom: "a node held", edits: []edit{
		{"engine/execute/tidy/tidy.go", "if growth > 0 {", "if false {"},
	}},
	{name: "a deadline that waits for the next tidying", story: "TestOfTwoClocksThatDisagree", symptom: "TRYAGAIN", edits: []edit{
		{"engine/execute/tidy/tidy.go", "p.dueBy(s, p.Clock.Now)\n", ""},
	}},
	{name: "a deadline that stays behind a step of the clocks", story: "TestAStepThatIsPartlyTakenBack", in: "../../../server/register", symptom: "GET k: got nil", edits: []edit{
		{"register/timeofday.go", "e.shift, e.outdated = clampMillis(shift), true", ""},
	}},
	{name: "a shift that outlasts its step", story: "TestStepsOfAllClocks", edits: []edit{
		{"register/timeofday.go", "< e.shift/2 {", "< -maxMillis {"},
	}},
	{name: "a long first round trip that passes for usual", story: "TestAnAgeThatComesLateOnANewLink", edits: []edit{
		{"engine/receive.go", " && in.Delay+in.Usual < 2*promptWithin", ""},
	}},
	{name: "a mark that dates later readings", story: "TestAClockThatHasStoodStill", edits: []edit{
		{"table/moment/tenure.go", "if m.reading >= reading {", "if true {"},
	}},
	{name: "a mark that gives way to a worse one", story: "TestAClockThatHasStoodStill", edits: []edit{
		{"table/moment/tenure.go", " && m.zero <= other.zero+nearEnough", ""},
	}},
	{name: "an overdue term that is served", story: "TestNoExpiredKeyIsServed", edits: []edit{
		{"register/dispute.go", "= e.left > soonest,", "= false,"},
	}},
	{name: "a copied term that passes for new", story: "TestNoExpiredKeyIsServed", edits: []edit{
		{"paxos/date.go", "(how == copied || !c.SameEnd)", "true"},
	}},
	{name: "an owner that takes a copied term for new", story: "TestNoExpiredKeyIsServed", edits: []edit{
		{"paxos/date.go", "latest.IsZero() || !c.SameEnd;", "true;"},
	}},
	{name: "a loss that a member has not confirmed", story: "TestNoLockGoesByTheWallClock", edits: []edit{
		{"engine/dating/dating.go", "st.look.unanswered = others", "st.look.unanswered = min(others, len(peers))"},
	}},
	{name: "a slow book that counts as none", story: "TestAnAgeThatComesLateOnANewLink", edits: []edit{
		{"engine/dating/dating.go", "if lesson.Missed {", "if false {"},
	}},
	{name: "a lesson that is not stored", story: "TestLocksEndOnTimeThroughRollingReboots", edits: []edit{
		{"engine/dating/dating.go", "if lesson.Gained {", "if false {"},
	}},
	{name: "a book that is not carried", story: "TestAStepOfTheClocksAfterAPowerCut", edits: []edit{
		{"engine/persist/carry.go", "s.AppendDates(s.AppendHardState(payload))", "s.AppendHardState(payload)"},
	}},
	{name: "a step that passes for an outage", story: "TestAStepOfTheClocksAfterAPowerCut", edits: []edit{
		{"register/dispute.go", "latest+max(step, 0)", "latest"},
	}},
	{name: "a step that an absent member hides", story: "TestAStepOfTheClocksBeforeTheLastMember", edits: []edit{
		{"engine/dating/dating.go", "l.books >= len(s.Header().Members)/2", "false"},
	}},
	{name: "a step that only the keys keep", story: "TestAPowerCutJustAfterAStep", edits: []edit{
		{"register/expiry.go", "e.followStep(age.SetAt, env)", ""},
	}},
	{name: "an anchor that is not passed on", story: "TestAPowerCutJustAfterAStep", edits: []edit{
		{"table/moment/book.go", "t.learnAnchor(theirs.anchor) || ", ""},
	}},
	{name: "an anchor that outlasts its step", story: "TestAPowerCutJustAfterAStep", edits: []edit{
		{"table/moment/anchor.go", "other.seen <= t.anchor.seen", "other.wall <= t.anchor.wall"},
	}},
	{name: "an anchor by one clock", story: "TestAPowerCutJustAfterAStep", edits: []edit{
		{"engine/dating/wall.go", " && !d.links.Health.Isolated()", ""},
	}},
	{name: "an anchor behind a shift that is not in force", story: "TestAStepThatIsPartlyTakenBack", edits: []edit{
		{"register/timeofday.go", "shift-e.shiftAt(env.Wall) >", "shift-e.shift >"},
	}},
	{name: "a step back that another outage hides", story: "TestAStepBackBetweenTwoPowerCuts", edits: []edit{
		{"table/moment/loss.go", "max(micros, -longestSpan.Microseconds())", "max(micros, 0)"},
	}},
	{name: "a step that another outage hides", story: "TestAStepOfTheClocksAfterAPowerCut", edits: []edit{
		{"table/moment/loss.go", "(now+t.loss.step)", "now"},
	}},
	{name: "a short renewal that drops the grant", story: "TestAShortRenewalDuringAnOutage", edits: []edit{
		{"register/lease.go", "length, prior\n", "length, term{}\n"},
	}},
	{name: "a short renewal that keeps an outage", story: "TestAShortRenewalDuringAnOutage", edits: []edit{
		{"register/lease.go", "!age.Exact &&", "age.Lost &&"},
	}},
	{name: "an absent clock without a vote", story: "TestOneWrongClockIsOutvoted", edits: []edit{
		{"engine/link/timeofday/vote.go", "v.addAbsent(neighbours)\n", ""},
	}},
	{name: "a damaged commit that passes for torn", story: "TestDamageToTheLastCommitOfTwoDisks", edits: []edit{
		{"store/old.go", "case s.damagedEnd:", "case false:"},
	}},
	{name: "a position that rises before the node is trusted", story: "TestPeersRevealTwoOldDisks", edits: []edit{
		{"store/notes.go", "return s.runRecord.held", "_ = s.runRecord.held"},
	}},
	{name: "notes that are not stored", story: "TestPeersRevealTwoOldDisks", edits: []edit{
		{"store/old.go", "s.notes.encode(block)", ""},
	}},
	{name: "a revealed disk that keeps its grants", story: "TestPeersRevealTwoOldDisks", edits: []edit{
		{"engine/node.go", "n.paxos.DisownEarlierGrants()", ""},
	}},
	{name: "a strict rule that ends with the grace", story: "TestTheStrictRuleSurvivesTwoHiddenOldDisks", edits: []edit{
		{"paxos/basis.go", "\treturn quorum.MaxMembers\n", "\treturn 1\n"},
	}},
	{name: "a superseded original that counts", story: "TestASupersededOriginalNeverCountsAgain", edits: countSuperseded},
	{name: "a superseded original that counts, by search", story: "TestSmallWorlds/an_original", in: explorer, edits: countSuperseded},
	{name: "an original that a reboot excuses", story: "TestASupersededOriginalNeverCountsAgain", edits: []edit{noPast}},
	{name: "a copy that runs as its original", story: "TestASupersededOriginalNeverCountsAgain", edits: []edit{
		{"store/store.go", "s.runRecord.file == id)", "true)"},
	}},
	{name: "an original that a reboot excuses, by search", story: "TestSmallWorlds/an_old_permit", in: explorer, edits: []edit{noPast}},
	{name: "a copy that counts in a bare majority", story: "TestACopyHasNoPart", edits: []edit{{"store/old.go", "return Twin", "return 0"}}},
	{name: "an original that an erased past excuses", story: "TestASupersededOriginalNeverCountsAgain", edits: []edit{noRenaming}},
	{name: "an original that an erased past excuses, by search", story: "TestSmallWorlds/an_erased_past", in: explorer, edits: []edit{noRenaming}},
	{name: "a takeover that ends a doubt", story: "TestATakeoverLeaves", in: "../../../server/paxos", symptom: "is not in doubt", edits: []edit{
		{"paxos/oldformat.go", " && !c.doubtedByHeader(el)", ""},
	}},
	{name: "a superseded original that is named too soon", story: "TestASupersededOriginalIsNamedOnly", in: "../../../server/paxos", symptom: "is named before", edits: []edit{
		{"paxos/reconfigure.go", " && f.stored > 0", ""},
	}},
	{name: "a superseded original that a takeover names", story: "TestATakeoverDoesNotName", in: "../../../server/paxos", symptom: "is named before", edits: []edit{
		{"paxos/naming.go", " && !c.superseded(m, el)", ""},
	}},
	{name: "a header from a smaller past", story: "TestASnapshotFromWhenTheSlotHadOneMember", edits: []edit{anySize}},
	{name: "a header from a smaller past, by search", story: "TestSmallWorlds/a_smaller_past", in: explorer, edits: []edit{anySize}},
	{name: "a permit for a header from a smaller past", story: "TestASnapshotFromWhenTheSlotHadOneMember", edits: []edit{
		{"cluster/rescue/rescue.go", " && !s.small(c)", ""},
	}},
	{name: "a resume that counts a disk in doubt", story: "TestABlankSectorInTheLastCommit", edits: []edit{resumeDoubt}},
	{name: "a resume that counts a disk in doubt, by search", story: "TestSmallWorlds/a_doubt", in: explorer, edits: []edit{resumeDoubt}},
	{name: "a resume that counts a majority in doubt", story: "TestSmallWorlds/two_doubts", in: explorer, edits: []edit{
		{"cluster/rescue/cases.go", "case c.most(isSound):", "case c.most(isSound) || c.most(func(r replica) bool { return r.InDoubt }):"},
	}},
	{name: "an assumption that counts a disk in doubt", story: "TestABlankSectorInTheLastCommit", edits: []edit{
		{"paxos/basis.go", "+c.inDoubt()", ""},
	}},
	{name: "a blank sector that passes for torn", story: "TestABlankSectorInTheLastCommit", edits: []edit{
		{"store/old.go", "return Unfinished", "return 0"},
	}},
	{name: "a late write that leaves no doubt", story: "TestTwoFilesThatAreOverwritten", edits: []edit{
		{"store/old.go", "return Late", "return 0"},
	}},
	{name: "an original that its clone does not supersede", story: "TestASupersededOriginalNeverCountsAgain", edits: []edit{
		{"paxos/quorum/header.go", "return grant.Epoch != 0 || len(ranAs)", "return len(ranAs)"},
	}},
	{name: "a copy that passes its original before it is trusted", story: "TestACopyThatIsNeverTrusted", symptom: "--- FAIL", edits: []edit{
		{"shard/report.go", "return slices.ContainsFunc(s.shards, (*engine.Node).HasGrant)", "return true"},
	}},
	{name: "a sign that is heeded while grants are left", story: "TestADoubtLastsWhile", symptom: "has ended", edits: []edit{
		{"shard/report.go", " && !slices.ContainsFunc(s.shards, (*engine.Node).HasEarlierGrants)", ""},
	}},
	{name: "an answer before its last shard has been asked", story: "TestABatchIsAnsweredOnlyOnce", edits: []edit{
		{"engine/hub/answers.go", "b.awaited.With(shard, false)", "0"},
		{"paxos/batch.go", " && r.count >= asked", ""},
	}},
	{name: "an answer before its last shard has stored", story: "TestABatchIsAnsweredAfterTheLastCommit", in: hub, edits: []edit{
		{"engine/hub/answers.go", "max(b.after, after)", "after"},
	}},
	{name: "a new link that overtakes queued messages", story: "TestAShardHearsOfANewLink", in: hub, edits: []edit{
		{"engine/hub/news.go", "p.shared.queue.inputs = append(p.shared.queue.inputs, *in)", `q := append(p.shared.queue.inputs, *in)
			for i := len(q) - 1; in.Kind == Link && i > 0 && q[i-1].Kind != Link; i-- { q[i], q[i-1] = q[i-1], q[i] }
			p.shared.queue.inputs = q`},
	}},
	{name: "a withheld accept that counts as stored", story: "TestALargeWriteIsConfirmedOnlyOnceItsPiecesHaveReachedAMajority", edits: []edit{
		{"paxos/node.go", "n.Tally.accepts.note(e.Slot, false)", "n.Tally.accepts.note(e.Slot, true)"},
	}},
	{name: "a slot's mail that overtakes its parcel", story: "TestALaneKeepsEachSlotsOrder", in: hub, symptom: "not in order", edits: []edit{
		{"engine/link/lane/parcel.go", "case l.queued == 0 && large.bytes == 0:", "case large.bytes == 0:"},
	}},
	{name: "a parcel made of two others' pieces", story: "TestAParcelThatLacksAPieceIsLost", in: hub, symptom: "not the last", edits: []edit{
		{"engine/link/lane/receive.go", "a.number != m.Parcel || ", ""},
	}},
	{name: "an answer on a later link", story: "TestMailForALinkThatEnds", in: hub, edits: []edit{
		{"engine/hub/answers.go", "h.of(to.peer).serial == to.serial", "true"},
	}},
	{name: "a commit that keeps only what its own shards need", aim: "--faults=wide-crash", edits: []edit{
		{"engine/persist/file.go", "f.parts[engine] = p.part", "if len(p.records) > 0 { f.parts[engine] = p.part }"},
		{"engine/persist/file.go", "total, spare :=", "for i := range f.parts { f.parts[i].keepFrom = needsNothing }; total, spare :="},
	}},
	{name: "a commit that vouches for a piece which it lacks", aim: "--faults=wide-power-loss", edits: []edit{
		{"engine/persist/file.go", "return f.number, buffer", "if f.storing { return f.number - 1, buffer }; return f.number, buffer"},
	}},
	{name: "a delayed accept that passes for exact", story: "TakenDuringAPause", edits: []edit{
		{"engine/receive.go", " && in.Delay < promptWithin && in.Delay+in.Usual < 2*promptWithin", ""},
	}},
}
