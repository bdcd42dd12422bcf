package mistakes

func inImport(name string, edits ...edit) mistake {
	return mistake{name: name, story: "TestTheImportOfAPrefix", edits: edits}
}

// mistakesWithBackups are those about exports and imports.
var mistakesWithBackups = []mistake{
	{name: "pages of different states", story: "TestACutHoldsALargeCollectionStill", edits: []edit{{"engine/execute/workingset.go", "x.scans.SetAside(&t.cuts, o.key)", ""}}},
	{name: "a cut that goes on ageing", story: "TestACutShowsTheMoment", symptom: "the backup has", edits: []edit{{"engine/execute/scan/listing.go", "l.view, l.env = l.cut.view, l.cut.env", "l.view = l.cut.view"}}},
	{name: "a removal that a cut shows", story: "TestACutShowsTheMoment", symptom: "the backup has", edits: []edit{{"engine/execute/collect.go", "x.scans.SetAsideRemoved(&t.cuts, key)", ""}}},
	inImport("an imported prefix that only the owner knows", edit{"paxos/quorum/header.go", ` || h.Prefixes != ""`, ""}),
	inImport("an imported prefix that the next header lacks", edit{"paxos/quorum/header.go", "all.beyond(", "other.Prefixes.beyond("}),
	inImport("an imported prefix that is crowded out", edit{"paxos/quorum/prefixes.go", "return p.beyond(time)", ""}),
	inImport("an imported prefix that counts for the first key alone", edit{"register/backup.go", "r.group != nil &&", "false &&"}),
}
