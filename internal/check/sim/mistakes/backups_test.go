package mistakes

func inImport(name string, edits ...edit) mistake {
	return mistake{name: name, story: "TestTheImportOfAPrefix", edits: edits}
}

// mistakesWithBackups are those about exports and imports.
var mistakesWithBackups = []mistake{
	{name: "pages of different states", story: "TestACutHoldsALargeCollectionStill", edits: []edit{{"engine/execute/cut.go", "x.keepState(t, v.cut, o.Key)", ""}}},
	inImport("an imported prefix that only the owner knows", edit{"paxos/quorum/header.go", ` || h.Prefixes != ""`, ""}),
	inImport("an imported prefix that the next header lacks", edit{"paxos/quorum/header.go", "all.beyond(", "other.Prefixes.beyond("}),
	inImport("an imported prefix that is crowded out", edit{"paxos/quorum/prefixes.go", "return p.beyond(time)", ""}),
	inImport("an imported prefix that counts for the first key alone", edit{"register/backup.go", "r.group != nil &&", "false &&"}),
	inImport("an imported prefix during an upgrade", edit{"register/backup.go", "&& r.env.OldExpiries", "&& false"}),
}
