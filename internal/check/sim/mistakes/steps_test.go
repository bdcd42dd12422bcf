package mistakes

// forgotten is a mistake that an assertion must catch, in a story that expects nothing of the kind.
func forgotten(name, story, symptom string, e edit) mistake {
	return mistake{name: name, story: story, symptom: symptom, edits: []edit{e}}
}

const plainStory = "TestAWriteAndAReadTakeOneRoundTrip"

// mistakesInSteps are calls that a step forgets.
var mistakesInSteps = []mistake{
	forgotten("a barrier before the seal", plainStory, "no register is open as a barrier is set",
		edit{"engine/execute/execute.go", "x.sealAll()\n\tx.watches.RunWoken(x.Execute)\n\tx.sealAll()", "x.watches.RunWoken(x.Execute)"}),
	forgotten("a collected register that stays open", "TestBoundKeysVanish", "no register is open as a step ends",
		edit{"engine/execute/tidy/collect.go", "p.Owner.Seal()", ""}),
	forgotten("mail that outlasts its step", plainStory, "are not dispatched",
		edit{"engine/node.go", "n.links.Await(question.To)\n\t\t}\n\t\tn.dispatch()", "n.links.Await(question.To)\n\t\t}"}),
	forgotten("news of a link that is not dispatched", "TestARestartBesideTheBrim", "are not dispatched",
		edit{"engine/receive.go", "n.onNews(in)\n\t\t\tn.dispatch()", "n.onNews(in)"}),
}
