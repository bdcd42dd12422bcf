package e2e

import (
	"bytes"
	encoding "encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
)

func readData(t *testing.T, node *local.Node) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(node.Dir, store.DataFile))
	must(t, err)
	return data
}

func formatOf(data []byte) uint32 { return encoding.LittleEndian.Uint32(data[8:]) }

// The directories were written by the released builds; see testdata/make-format.sh.
func TestReleasedFormatsOpenWhole(t *testing.T) {
	t.Parallel()
	for format := uint32(1); format <= 4; format++ {
		grid := layOut(t, local.Options{Nodes: 1})
		node := grid.Nodes[0]
		node.PeerAdvertise = "n1.invalid:1" // as it was, so that the node does not look for an original
		must(t, os.MkdirAll(node.Dir, 0o700))
		must(t, exec.Command("tar", "-C", node.Dir, "-xzf", fmt.Sprintf("testdata/format-%d.tar.gz", format)).Run())
		if got := formatOf(readData(t, node)); got != format {
			t.Fatalf("the fixture of format %d has format %d", format, got)
		}
		// The later starts read a file with commits of several formats.
		for run, stop := range []func(){grid.Kill, func() { powerCut(t, grid) }, grid.Kill} {
			heal(t, grid)
			expectFixture(t, node.Addr)
			if run == 1 {
				_, err := grid.Run(t.Context(), "upgrade", "finish")
				must(t, err)
			}
			expect(t, plain, node.Addr, "INCR runs", fmt.Sprint(run+1))
			stop()
			want := []release.Version{max(release.Version(format), release.Oldest), release.Current, release.Current}[run]
			if got := formatOf(readData(t, node)); got != uint32(want) {
				t.Errorf("after run %d, format %d has become %d, not %d", run+1, format, got, want)
			}
		}
	}
}

func expectFixture(t *testing.T, addr string) {
	t.Helper()
	for i := 1; i <= 200; i++ {
		expect(t, plain, addr, fmt.Sprint("GET key:", i), fmt.Sprint("value:", i))
	}
	lane, uuid, _ := strings.Cut(say(t, plain, addr, "GET ids"), " ")
	large := strings.Repeat("0123456789", 30000)
	for _, step := range [][2]string{
		{"GET deleted", "nil"}, {"GET expired", "nil"}, {"GET expiring", "x"},
		{"ONCE " + lane + " INCRBY counter 5", "5"}, {"ONCE " + uuid + " INCRBY counter 7", "12"}, {"GET counter", "12"},
		{"GET large", large[:150000] + "patched" + large[150007:]},
		{"SET lease x", "WRONGTYPE"},
	} {
		expect(t, plain, addr, step[0], step[1])
	}
	const year = 365 * 24 * 3600
	if left, _ := strconv.Atoi(say(t, plain, addr, "TTL expiring")); left < 50*year || left > 101*year {
		t.Errorf("an expiry of a century has %d s left", left)
	}
	renewal, err := plain.Do(t.Context(), addr, "LEASE.RENEW", "lease", say(t, plain, addr, "GET token"), "1000")
	must(t, err)
	if renewal.Elems[0].Int != 1 {
		t.Errorf("the lease's token was refused: %v", renewal)
	}
}

func TestANodeThatIsUpgradedAloneLeavesItsFileAlone(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	plant(t, grid.Nodes[0])
	grid.Kill()
	before := map[*local.Node][]byte{}
	for _, node := range grid.Nodes[:2] {
		data := readData(t, node)
		encoding.LittleEndian.PutUint32(data[8:], 2)
		encoding.LittleEndian.PutUint64(data[56:], xxh3.HashSeed(data[:56], 0))
		must(t, os.WriteFile(filepath.Join(node.Dir, store.DataFile), data, 0o600))
		before[node] = data
	}
	start(t, grid.Nodes[:2]...)
	awaitProblem(t, grid, "waiting for n3, n4, n5")
	expect(t, plain, grid.Nodes[0].Addr, "REG.SET k v", "ERR CLUSTERDOWN")
	must(t, grid.Stop())
	for node, data := range before {
		if after := readData(t, node); !bytes.Equal(after[:store.BlockSize], data[:store.BlockSize]) {
			t.Errorf("%s has format %d", node.Name, formatOf(after))
		}
	}
	heal(t, grid)
	expectPlanted(t, grid.Nodes[0])
	if got := formatOf(readData(t, grid.Nodes[0])); got != uint32(release.Current) {
		t.Errorf("in an upgraded cluster it has format %d", got)
	}
}
