package load

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/regrid/regrid/internal/remote"
)

func TestAWrongBackupIsCaught(t *testing.T) {
	t.Parallel()
	binary := buildNode(t)
	// Each bug takes what a pattern matches out of the file.
	for name, test := range map[string]struct{ lost, want string }{
		"an honest backup":       {`^$`, ""},
		"an idle key is lacking": {`.*:idle17".*`, "has changed idle keys"},
		"cold keys are lacking":  {`.*:cold:.*`, "has changed idle keys"},
		"busy keys are lacking":  {`.*(:witness:|\{crowd\}:\d).*`, "no moment of its export"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second, file := foundNode(t, binary, ""), foundNode(t, binary, ""), filepath.Join(t.TempDir(), "backup")
			l := New(Config{Target: remote.Target{Addrs: first.Addrs()}, Callers: 4, Cold: 100, RetryWindow: testWindow, EvidenceDir: t.TempDir()})
			defer l.Close()
			l.Preload(t.Context())
			err := l.Restore(t.Context(), func() error {
				_, err := first.Run(t.Context(), "export", file)
				return err
			}, func() (remote.Target, error) {
				lines, err := os.ReadFile(file)
				must(t, err)
				must(t, os.WriteFile(file, regexp.MustCompile(test.lost).ReplaceAll(lines, nil), 0o600))
				_, err = second.Run(t.Context(), "import", "--partial", file)
				return remote.Target{Addrs: second.Addrs()}, err
			})
			expectVerdict(t, l, err, test.want)
		})
	}
}
