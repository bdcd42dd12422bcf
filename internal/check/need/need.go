// Package need ends tests whose tools are missing.
package need

import (
	"os"
	"os/exec"
	"testing"
)

// Missing skips a test for want of a tool. In CI, which installs them all, it fails the test.
func Missing(t testing.TB, tool string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal("CI lacks", tool)
	}
	t.Skip("this needs", tool)
}

// Program returns the path of one that is on PATH.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		Missing(t, name)
	}
	return path
}
