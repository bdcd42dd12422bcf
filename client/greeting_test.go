package client

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const unfounded = "-CLUSTERDOWN this node is not part of a cluster yet"

func TestNodeOfAnotherClusterGetsNoCall(t *testing.T) {
	for _, answer := range []string{bulk("theirs"), unfounded, "-ERR unknown subcommand"} {
		f := startFakes(t, 2, inTurn(added))
		f.setOwner(func(int) int { return 1 })
		f.setCluster(1, answer)
		addToMany(t, f.dial(t, Config{}))
		for _, r := range f.requests() {
			if r.node == 1 {
				t.Fatalf("the node that said %q got %v", answer, r.args)
			}
		}
	}
}

func TestClusterIsCheckedAgainOnEachConnection(t *testing.T) {
	f := startFakes(t, 1, inTurn(hangUp, added))
	c := f.dial(t, Config{NoDiscovery: true, RetryFor: 10 * time.Millisecond})
	f.setCluster(0, bulk("theirs"))
	eventually(t, "the node is known for a stranger", func() bool {
		_, err := c.Get(t.Context(), "k")
		return errors.Is(err, ErrOtherCluster) && errors.Is(err, ErrUnavailable)
	})
	if len(f.requests()) != 1 {
		t.Errorf("it got %v", f.requests()[1:])
	}
}

func TestDialMayComeBeforeInit(t *testing.T) {
	f := startFakes(t, 1, inTurn(added))
	f.setCluster(0, unfounded)
	c := f.dial(t, Config{})
	f.setCluster(0, "")
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
}

func TestPasswordFuncIsAskedForEachConnection(t *testing.T) {
	var password atomic.Value
	password.Store("old")
	f := startFakes(t, 1, inTurn("+OK", hangUp, "+OK", added))
	c := f.dial(t, Config{PasswordFunc: func(context.Context) (string, error) { return password.Load().(string), nil }})
	password.Store("new")
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
	if r := f.requests(); r[0].args[1] != "old" || r[2].args[1] != "new" {
		t.Errorf("got %v", r)
	}

	sealed := errors.New("the vault is sealed")
	_, err = Dial(t.Context(), Config{Addrs: f.addrs, PasswordFunc: func(context.Context) (string, error) { return "", sealed }})
	if !errors.Is(err, sealed) {
		t.Errorf("got %v", err)
	}
}

// The standard library has ChaCha20-Poly1305 only for itself.
func TestOnlyTheStandardLibraryAndOneCipherAreLinked(t *testing.T) {
	list := func(pkg string) []string {
		const foreign = "{{with .Module}}{{if not .Main}}{{$.ImportPath}}{{end}}{{end}}"
		out, err := exec.Command("go", "list", "-deps", "-f", foreign, pkg).Output()
		must(t, err)
		return slices.Sorted(strings.FieldsSeq(string(out)))
	}
	linked := list(".")
	if cipher := list("golang.org/x/crypto/chacha20poly1305"); len(cipher) == 0 || !slices.Equal(linked, cipher) {
		t.Errorf("the client links %v, and the cipher needs %v", linked, cipher)
	}
	for _, pkg := range linked {
		if !strings.HasPrefix(pkg, "golang.org/x/crypto/") && pkg != "golang.org/x/sys/cpu" {
			t.Errorf("the client links %s", pkg)
		}
	}
}
