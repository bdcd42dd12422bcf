package load

import (
	"slices"
	"strings"
	"testing"
)

func TestWrongTransfersAndCollectionsAreCaught(t *testing.T) {
	// alsoRun follows some commands that have a word with another, as if a part of them had run twice.
	alsoRun := func(word string, other func(args []string, at int) []string) func(*fake, []string) []byte {
		return func(f *fake, args []string) []byte {
			at := slices.IndexFunc(args, func(arg string) bool { return strings.HasPrefix(arg, word) })
			if at < 0 || f.commands%7 != 0 {
				return nil
			}
			defer f.run(other(args, at)...)
			return f.run(args...)
		}
	}
	step := func(args []string, at int) []string { return strings.Fields(args[at]) }
	withoutID := func(args []string, at int) []string { return args[at:] }
	for name, test := range map[string]struct {
		bug  func(*fake, []string) []byte
		want string
	}{
		"an account alone":     {alsoRun("INCRBY {", step), "is not atomic"},
		"the sorted set alone": {alsoRun("ZINCRBY {", step), "is not atomic"},
		"counted twice":        {alsoRun("HINCRBY {", step), "ran twice"},
		"pushed twice":         {alsoRun("RPUSH", withoutID), "a collection has gone wrong"},
		"joined twice":         {alsoRun("TICKET", func(args []string, _ int) []string { return args[2:] }), "a waiting line has gone wrong"},
		"a lost member":        {alsoRun("SADD", func(args []string, at int) []string { return []string{"SREM", args[at+1], args[at+2]} }), "a collection has gone wrong"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if totals := exercise(t, &fake{bug: test.bug}, 1_000_000); !strings.Contains(strings.Join(totals.Breaches, ""), test.want) {
				t.Errorf("breaches: %q", totals.Breaches)
			}
		})
	}
}
