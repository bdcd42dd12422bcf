package mistakes

const (
	viewFile  = "prefix/view.go"
	roundFile = "engine/execute/watch/round.go"
)

var mistakesWithPrefixes = []mistake{
	{name: "a listing that deletes nothing", aim: "--followers", edits: []edit{{viewFile, "v.deleteUnlisted(p)", ""}}},
	{name: "a cursor of another tenure", aim: "--followers", edits: []edit{{roundFile, "c.Tracker != tr.id", "c.Tracker == 0"}}},
	{name: "a cursor before forgotten changes", aim: "--followers", edits: []edit{{roundFile, " || c.Since != 0 && c.Since < tr.forgotten", ""}}},
	{name: "a round that counts from its last page", aim: "--followers", edits: []edit{{roundFile, "cmp.Or(c.Began, tr.count)", "tr.count"}}},
	{name: "a follower that waits for tidying", story: "TestAFollowerSeesAnExpiry", edits: []edit{{"engine/execute/prefix.go", "x.watches.SetAlarm(tr, k.Key, reg.Binding())", ""}}},
	{name: "a release that wakes no follower", story: "TestAFollowerSeesAKeyEnd", edits: []edit{{"engine/execute/watch/bound.go", "k.ringBound(s, lease)", ""}}},
}
