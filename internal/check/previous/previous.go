// Package previous gives tests the real binaries of earlier releases.
package previous

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/release"
)

// noHistory is the exit status of the script in a tree without the previous release's commit.
const noHistory = 3

// Binary builds an earlier release, or skips the test if the history that holds it is not there.
func Binary(t testing.TB, version release.Version) string {
	t.Helper()
	return build(t, fmt.Sprint(version))
}

// Program builds a folder of this tree with the Go client of an earlier release.
func Program(t testing.TB, version release.Version, folder string) string {
	t.Helper()
	return build(t, fmt.Sprint(version), folder)
}

func build(t testing.TB, args ...string) string {
	t.Helper()
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(t.TempDir(), "regrid-previous")
	script := filepath.Join(strings.TrimSpace(string(root)), "scripts", "build-previous-release.sh")
	out, err := exec.Command(script, append([]string{binary}, args...)...).CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == noHistory {
		t.Skipf("%s", out)
	}
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}
