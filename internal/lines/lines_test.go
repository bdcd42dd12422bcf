package lines

import (
	"os"
	"strings"
	"testing"
)

// A package whose script differed would lose its place under a user without EVAL.
func TestThePackagesHaveTheSameScripts(t *testing.T) {
	for _, file := range []string{"go/regridredis/line.go", "javascript/src/line.js", "python/regrid_redis/_line.py"} {
		source, err := os.ReadFile("../../clients/" + file)
		if err != nil {
			t.Fatal(err)
		}
		quoted := strings.ReplaceAll(string(source), `"""`, "`")
		for _, script := range []string{Join, Return, Mark, Leave} {
			if !strings.Contains(quoted, "`"+script+"`") {
				t.Errorf("%s lacks the script\n%s", file, script)
			}
		}
	}
}
