package mistakes

const (
	groupFile    = "engine/execute/group.go"
	takeoverFile = "bundle/takeover.go"
	inlineFile   = "bundle/inline.go"
)

// bundles is the package whose test lets a takeover find any state that it could.
const bundles = "../../../server/bundle"

func inTears(name string, edits ...edit) mistake {
	return mistake{name: name, aim: "--tears", edits: edits}
}

func inBundles(name string, edits ...edit) mistake {
	return mistake{name: name, story: "TestAnyTakeover", in: bundles, edits: edits}
}

func inInline(name string, edits ...edit) mistake {
	return mistake{name: name, story: "TestInlineUndos", in: bundles, edits: edits}
}

var keepTornBundles = edit{takeoverFile, "count != 0 &&", "count < 0 &&"}

var overlookInline = edit{"table/inline.go", "if u.settled.Less(bundle) {", "if false && u.settled.Less(bundle) {"}

// mistakesWithKeys are those about operations on several keys, and keys that are bound to leases.
var mistakesWithKeys = []mistake{
	inTears("each key by itself", edit{groupFile, "first.piece, o.piece = true, true", ""}),
	{name: "a piece that is only read at the brim", story: "TestAnOwnerProposesNothingThat", symptom: "records of", edits: []edit{
		{"engine/execute/room.go", "o.HasKeys() && x.awaitsFirmKeys", "false && x.awaitsFirmKeys"},
	}},
	{name: "bound keys that end in doubt at the brim", story: "TestMembersAtTheirBrimTakeTheEnds", symptom: "status 1", edits: []edit{
		{"engine/execute/collect.go", "x.awaitsFirmLease(t, key)", "false"},
	}},
	{name: "a bare record that is refused at the brim", story: "TestMembersAtTheirBrimTakeTheEnds", symptom: "status 1", edits: []edit{
		{"paxos/room.go", "c.Receipts == 0 &&", "false &&"},
	}},
	inTears("a torn bundle that is kept", keepTornBundles),
	{name: "a torn bundle in the search", story: "TestSmallWorlds/two_registers", in: explorer, symptom: "half of a write", edits: []edit{keepTornBundles}},
	inTears("no undo for a later write", edit{"bundle/bundle.go", "case b.inDoubt(ch):", "case false:"}),
	inTears("a key that is read and is no piece", edit{groupFile, "return o.leader.ChosenThrough(proposedAt)", "return true"}),
	inTears("a receipt outside its bundle", edit{"register/group.go", "len(g.members) > 0 && g.members[0].receipts", "false && g.members[0].receipts"}),
	inBundles("a chosen piece that counts as firm", edit{"bundle/bundle.go", "if !b.Has(key) {", "if len(key) > 0 {"}),
	{name: "a piece in doubt that is read as firm", story: "TestACopyOfAChosenPiece", edits: []edit{{groupFile, " || t.book.InDoubt(o.key)", ""}}},
	{name: "an undo that keeps no clock", story: "TestLocksThatAreTakenBack", symptom: "TRYAGAIN", edits: []edit{{"paxos/node.go", "s.registers.WatchUndos(s.countUndo)", ""}}},
	{name: "a restated expiry without a mark", story: "TestOldLocksThatAreTakenBack", symptom: "TRYAGAIN", edits: []edit{{"paxos/oldformat.go", "!last.IsUndo() ||", "true ||"}}},
	{name: "an old expiry that is taken back as it was", story: "TestOldLocksThatAreTakenBack", symptom: "TRYAGAIN", edits: []edit{{"engine/execute/undos.go", "!s.OldTimed(held)", "s != nil"}}},
	{name: "a countdown that rests in an undo", story: "TestLocksOfUnknownAgeThatAreTakenBack", symptom: "TRYAGAIN", edits: []edit{{"paxos/oldformat.go", "bytes.Equal(head, c.Head)", "bytes.Equal(head, c.Key)"}}},
	inTears("an undo that goes once it is chosen", edit{"bundle/bundle.go", "b.released.Max(m.releases)", "b.released.Max(m.settles)"}),
	inBundles("an undo that goes by an unchosen mark", edit{"bundle/tidy.go", "b.await(b.settled, b.settled)", "b.released = b.settled"}),
	inTears("a bundle that is kept after a torn one", edit{takeoverFile, "falling = append(falling, p.links[count-1].bundle)", ""}),
	{name: "a torn bundle that takes all later ones", story: "TestATornTransactionThatTurnsUpLater", edits: []edit{
		{takeoverFile, "kept := b.spared(torn)", "for id := range missing { if len(torn) > 0 && torn[0].Less(id) { torn = append(torn, id) } }; kept := b.spared(torn)"},
	}},
	inBundles("bundles that are all settled before the sweep", edit{"bundle/bundle.go", "if b.Leader.Swept() {", "if b.settled = b.chosen; b.Leader.Swept() {"}),
	inBundles("an early mark that covers other tenures", edit{"bundle/early.go", "last.Epoch == id.Epoch && ", ""}),
	inBundles("an early mark that forgets other tenures", edit{"bundle/early.go", "append(m.early, b.chosen)", "append(m.early[:0], b.chosen)"}),
	inBundles("an undo that goes by an unchosen early mark", edit{"bundle/bundle.go", "b.early.markSeq <= seq", "true"}),
	inBundles("inherited bundles that nobody vouches for", edit{"bundle/early.go", "return b.Leader.Settle([]byte(key))", "return true"}),
	inBundles("an inherited bundle that is settled at once", edit{takeoverFile, "b.await(latest, table.Ballot{})", "b.chosen, b.settled = latest, latest"}),
	inBundles("a bundle that is settled before the take-backs",
		edit{takeoverFile, "b.await(latest, table.Ballot{})", ""},
		edit{takeoverFile, "for i := 0; i < b.turns.Len()", "b.await(latest, table.Ballot{}); for i := 0; i < b.turns.Len()"}),
	inInline("an inline undo that is replaced in doubt", edit{inlineFile, "!b.settled.Less(earlier) && ", ""}),
	inInline("an inline undo above a part", edit{inlineFile, "(ch == nil || !b.released.Less(ch.last()))", "true"}),
	inInline("an inline undo that goes without a stub", edit{inlineFile, "case !b.released.Less(earlier):", "case b.isSettled(earlier) && c != nil:"}),
	inInline("a take-back that leaves no stub", edit{takeoverFile, "appendStub(nil, u.settled)", "nil"}),
	inInline("inherited inline undos that are released", edit{takeoverFile, "b.lastInline = latest", "b.lastInline, b.released = latest, settled.all"}),
	inInline("a write that overlooks an inline undo", edit{"bundle/bundle.go", " && !b.released.Less(b.lastInline)", ""}),
	inInline("no undo after an inline one", edit{"bundle/bundle.go", "case b.inlineInDoubt(earlier):", "case false:"}),
	inTears("inline undos that a takeover overlooks", overlookInline),
	{name: "inline undos that the search overlooks", story: "TestSmallWorlds/inline_undos", in: explorer, symptom: "half of a write", edits: []edit{overlookInline}},
	inBundles("a pack that is not restored", edit{"bundle/undo.go", "c.Add = append(c.Add, u.dropped...)", ""}),
	inTears("a retired leaf that is listed", edit{"bundle/undo.go", "if !part.IsUndo() {", "if part.ID != (table.Ballot{}) {"}),
	{name: "a removal with an undo", story: "TestADeletedPieceStays", edits: []edit{{"engine/execute/collect.go", " || t.book.Has(key)", ""}}},
	inTears("a lent id that is judged by one key", edit{"register/lent.go", " && (r.group == nil || !r.group.changed)", ""}),
	{name: "a stream of only the first key", story: "TestAWriteIsNotSentAgainBehind", in: router, symptom: "is sent again", edits: []edit{
		{"engine/forward/keys.go", "req.Joined > 0 ||", "true ||"},
	}},
	{name: "a queue for only the first key", aim: "--tags", edits: []edit{
		{"engine/execute/backlog.go", "len(t.deferred) > 0 && x.hasEarlier(t, o)", "t.deferred[string(o.Key)] != nil"},
	}},
	{name: "a binding to any token", aim: "--tags", edits: []edit{{"register/bound.go", "!b.held.leasedTo(b.Token)", "b.held.expiry.token == 0"}}},
	{name: "a bound key that goes outside the bundle", story: "TestABoundKeyComesBack", edits: []edit{{groupFile, "join(o, o.lease)", ""}}},
	{name: "a scan that skips the lease", story: "TestBoundKeysVanish", edits: []edit{{"engine/execute/view/view.go", " && v.UntilUnbound(r, env) > 0", ""}}},
}
