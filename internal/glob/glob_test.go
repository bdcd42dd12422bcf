package glob

import (
	"strings"
	"testing"
)

func TestMatch(t *testing.T) {
	for _, c := range []struct {
		pattern, text string
		want          bool
	}{
		{"*", "", true}, {"a*c", "a/b/c", true}, {"a*c", "acb", false}, {"?", "", false}, {"*a?", "aaab", true},
		{"[a-c]x", "bx", true}, {"[^a-c]", "b", false}, {`\*`, "a", false}, {`\*`, "*", true}, {"[ab", "b", true},
		{`[\]]`, "]", true}, {strings.Repeat("a*", 500) + "b", strings.Repeat("a", 1000), false},
	} {
		if got := Match([]byte(c.pattern), []byte(c.text)); got != c.want {
			t.Errorf("Match(%.20q, %.20q) = %v", c.pattern, c.text, got)
		}
	}
}
