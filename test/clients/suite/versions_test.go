package suite

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"testing"
)

const root = "../../../"

var packageVersion = regexp.MustCompile(`(?m)^ *"?version"? ?[:=] "(.*)"`)

// pip and npm leave a package as it is installed if its version is the same.
func TestAChangedPackageHasANewVersion(t *testing.T) {
	read := func(name string) string {
		content, err := os.ReadFile(root + name)
		must(t, err)
		return string(content)
	}
	newest := regexp.MustCompile(`(?m)^## ([.\d]+)$`).FindStringSubmatch(read("CHANGELOG.md"))[1]
	releases := regexp.MustCompile(`\[\d+\]=([0-9a-f]{7,})`).FindAllStringSubmatch(read("scripts/build-previous-release.sh"), -1)
	last := releases[len(releases)-1][1]
	for _, manifest := range []string{"clients/python/pyproject.toml", "clients/javascript/package.json"} {
		t.Run(path.Base(manifest), func(t *testing.T) {
			version := packageVersion.FindStringSubmatch(read(manifest))[1]
			if version != newest {
				t.Errorf("its version is %s, and the changelog's is %s", version, newest)
			}
			released, err := exec.Command("git", "-C", root, "show", last+":"+manifest).Output()
			if err != nil {
				t.Skipf("commit %s is not in this repository's history", last)
			}
			changed := exec.Command("git", "-C", root, "diff", "--quiet", last, "--", path.Dir(manifest)).Run() != nil
			if changed && packageVersion.FindStringSubmatch(string(released))[1] == version {
				t.Errorf("it has changed since the release %s, and is still %s", last, version)
			}
		})
	}
}
