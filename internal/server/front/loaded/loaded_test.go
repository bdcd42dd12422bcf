package loaded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/script"
)

// cluster is one working copy of the register, which is never sealed.
type cluster struct {
	mu       sync.Mutex
	register register.Register
	down     bool
}

func newCluster() *cluster {
	c := new(cluster)
	c.register.Open(register.Stored{Key: []byte(key)}, register.Env{})
	return c
}

func (c *cluster) setDown(down bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.down = down
}

// execute runs each request twice, as after a failover, and takes long enough for others to come between two.
func (c *cluster) execute(_ context.Context, reqs []*engine.Request) (int, error) {
	time.Sleep(time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.down {
		return 0, errors.New("CLUSTERDOWN")
	}
	c.register.Apply(reqs[0].Op, nil)
	reqs[0].Reply = c.register.Apply(reqs[0].Op, nil)
	return 1, nil
}

func (c *cluster) node(t *testing.T) *Keeper {
	return &Keeper{Register: Register{Execute: c.execute, Ready: func() bool { return true }}, Life: t.Context()}
}

func expectKnown(t *testing.T, k *Keeper, want bool, sources ...string) {
	t.Helper()
	listed := k.Digests(t.Context())
	for _, source := range sources {
		digest := script.DigestOf([]byte(source))
		if got, _ := k.Source(t.Context(), digest); listed[digest] != want || (got != nil) != want || want && string(got) != source {
			t.Fatalf("%.20q is listed: %t, and reads as %.20q", source, listed[digest], got)
		}
	}
}

func numbered(first, count, size int) (sources []string) {
	for i := range count {
		sources = append(sources, fmt.Sprintf("return %-*d", size-len("return "), first+i))
	}
	return sources
}

func TestNodesThatLoadAtOnceLoseNoScript(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, sources := newCluster(), append(numbered(0, 200, script.MaxSource), "")
		nodes := []*Keeper{c.node(t), c.node(t), c.node(t)}
		var loads sync.WaitGroup
		for i, source := range sources {
			loads.Go(func() { <-nodes[i%len(nodes)].Keep("ann", []byte(source)).Done() })
		}
		loads.Wait()
		expectKnown(t, c.node(t), true, sources...)
	})
}

func TestAUserPushesOutAndFlushesOnlyItsOwnScripts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, many := newCluster().node(t), numbered(0, 300, script.MaxSource)
		<-k.Keep("ann", []byte("return 'own'")).Done()
		for _, source := range many {
			<-k.Keep("bob", []byte(source)).Done()
		}
		<-k.Keep("ann", []byte(many[299])).Done()
		expectKnown(t, k, false, many[:46]...)
		expectKnown(t, k, true, append(many[46:], "return 'own'")...)
		for _, ofAll := range []bool{false, true} {
			if err := k.Flush(t.Context(), "bob", ofAll); err != nil {
				t.Fatal(err)
			}
			expectKnown(t, k, false, many[:299]...)
			expectKnown(t, k, !ofAll, many[299], "return 'own'")
		}
	})
}

func TestWhatIsLoadedInAnOutageIsStoredAfterItUnlessItWasFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newCluster(), time.Now()
		k := c.node(t)
		c.setDown(true)
		<-k.Keep("ann", []byte("return 1")).Done()
		<-k.Keep("bob", []byte("return 2")).Done()
		if err := k.Flush(t.Context(), "bob", false); err == nil || time.Since(began) >= retryPause {
			t.Errorf("after %v, a flush gives %v", time.Since(began), err)
		}
		c.setDown(false)
		time.Sleep(2 * retryPause)
		expectKnown(t, k, true, "return 1")
		expectKnown(t, k, false, "return 2")
	})
}

func TestARepeatedLoadUndoesAFlushElsewhereBeforeItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster()
		k, other := c.node(t), c.node(t)
		<-k.Keep("ann", []byte("return 1")).Done()
		if err := other.Flush(t.Context(), "ann", true); err != nil {
			t.Fatal(err)
		}
		<-k.Keep("ann", []byte("return 1")).Done()
		expectKnown(t, other, true, "return 1")
	})
}

func TestALoadJustAfterAnUpgradeIsStoredBeforeItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, finished := newCluster(), time.Now().Add(retryPause/10)
		k := c.node(t)
		k.Ready = func() bool { return !time.Now().Before(finished) }
		<-k.Keep("ann", []byte("return 1")).Done()
		time.Sleep(time.Until(finished))
		<-k.Keep("ann", []byte("return 1")).Done()
		expectKnown(t, c.node(t), true, "return 1")
	})
}

func FuzzIndex(f *testing.F) {
	f.Add(index{{user: 7, size: 300}, {digest: script.Digest([]byte(strings.Repeat("f", 40)))}}.append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if x, err := readIndex(encoded); err == nil {
			if again, err := readIndex(x.append(nil)); err != nil || !slices.Equal(x, again) {
				t.Errorf("%v reads back as %v: %v", x, again, err)
			}
		}
	})
}
