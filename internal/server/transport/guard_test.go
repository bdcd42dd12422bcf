package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/regrid/regrid/internal/server/generation"
)

// withRevert runs a test in which a's machine can be reverted.
func withRevert(t *testing.T, test func(t *testing.T, a, b *end, revert func())) {
	for name, secure := range map[string]func() *tls.Config{"plain": nil, "tls": peerTLS(t)} {
		t.Run(name, func(t *testing.T) {
			file, d := filepath.Join(t.TempDir(), "generation"), &directory{cluster: 7}
			must(t, os.WriteFile(file, []byte("1"), 0o600))
			guard, err := generation.Open(file)
			must(t, err)
			a, b := newEnd(t, Config{ID: 1, Directory: d, TLS: secure, Guard: guard}), newEnd(t, Config{ID: 2, Directory: d, TLS: secure})
			test(t, a, b, func() { must(t, os.WriteFile(file, []byte("2"), 0o600)) })
		})
	}
}

func TestARevertedMachineSendsNoFrame(t *testing.T) {
	withRevert(t, func(t *testing.T, a, b *end, revert func()) {
		connect(t, a, b)
		a.Send(2, []byte("before"))
		until(t, func() bool { return len(b.received) == 1 }, a, b)
		revert()
		a.Send(2, []byte("after"))
		if until(t, func() bool { return b.downs > 0 || len(b.received) > 1 }, a, b); len(b.received) > 1 {
			t.Errorf("the peer got %q", b.received)
		}
	})
}

func TestARevertedMachineMakesNoLink(t *testing.T) {
	withRevert(t, func(t *testing.T, _, b *end, revert func()) {
		revert()
		if b.tryLink(1) == nil {
			t.Error("it answered")
		}
	})
	withRevert(t, func(t *testing.T, a, _ *end, revert func()) {
		revert()
		if err := a.tryLink(2); !errors.Is(err, generation.ErrChanged) {
			t.Errorf("its dial ended with %v", err)
		}
	})
}

func TestARevertedMachineGivesNoControlReply(t *testing.T) {
	withRevert(t, func(t *testing.T, a, b *end, revert func()) {
		asker, err := b.DialControl(t.Context(), a.addr())
		must(t, err)
		defer asker.Close()
		answerer, err := a.ControlListener().Accept()
		must(t, err)
		revert()
		_, _ = answerer.Write([]byte("I hold every slot"))
		answerer.Close()
		if got, _ := io.ReadAll(asker); len(got) > 0 {
			t.Errorf("read %q", got)
		}
		if _, err := a.DialControl(t.Context(), b.addr()); !errors.Is(err, generation.ErrChanged) {
			t.Errorf("its own call ended with %v", err)
		}
	})
}
