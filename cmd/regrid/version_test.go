package main

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/release"
)

// A test's binary has no stamp, like one that is installed from an archive.
func TestTheVersionIsThatOfTheChangelogsFirstSection(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	newest := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(changelog)[1]
	if line := versionLine(); !strings.HasPrefix(line, "regrid "+string(newest)+" go") {
		t.Errorf("the changelog starts with %s, and the version is %q", newest, line)
	}
}

func TestTheVersionNamesTheCommit(t *testing.T) {
	for modified, want := range map[string]string{"false": "+ed15fc2", "true": "+ed15fc2.dirty"} {
		stamp := []debug.BuildSetting{{Key: "vcs.revision", Value: "ed15fc23aa"}, {Key: "vcs.modified", Value: modified}}
		if got := versionOf(stamp); got != release.Name+want {
			t.Errorf("got %q, want the ending %q", got, want)
		}
	}
}
