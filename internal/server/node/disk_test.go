package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/memory"
)

func TestADiskThatHangsOutsideACommitIsReported(t *testing.T) {
	data, err := Load(t.TempDir(), t.TempDir(), memory.Budget{Size: 256 << 20}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = data.Close() }()
	const hang = 20 * time.Millisecond
	_ = data.disk.change(func() error {
		time.Sleep(hang)
		if took := data.disk.report().CommitSeconds; took < hang.Seconds() {
			t.Errorf("a commit is said to take %v s", took)
		}
		return nil
	})
}
