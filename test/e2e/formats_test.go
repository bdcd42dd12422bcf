package e2e

import (
	encoding "encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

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
	for format := uint32(1); format <= uint32(release.V8); format++ {
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) { openOneNode(t, format) })
	}
}

func openOneNode(t *testing.T, format uint32) {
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
		expectFixture(t, node.Addr, release.Version(format))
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

// The third node of each had missed the last writes.
func TestReleasedClustersOpenWhole(t *testing.T) {
	t.Parallel()
	for format := release.V3; format <= release.V8; format++ {
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) {
			grid := layOut(t, local.Options{Nodes: 3})
			first := grid.Nodes[0]
			must(t, exec.Command("tar", "-C", filepath.Dir(first.Dir), "-xzf", fmt.Sprintf("testdata/cluster-%d.tar.gz", format)).Run())
			must(t, grid.Start(t.Context()))
			awaitProblem(t, grid, "the data on n1, n2, n3 is a copy")
			operate(t, grid, "resume")
			heal(t, grid)
			expectFixture(t, first.Addr, format)
			operate(t, grid, "upgrade", "finish")
			expect(t, plain, first.Addr, "INCR runs", "1")
			powerCut(t, grid)
			heal(t, grid)
			must(t, first.Stop())
			expectFixture(t, grid.Nodes[2].Addr, format)
			if got := formatOf(readData(t, first)); got != uint32(release.Current) {
				t.Errorf("the data file has format %d", got)
			}
		})
	}
}

func TestReleasedBackupsImportWhole(t *testing.T) {
	t.Parallel()
	for format := release.V3; format <= release.V8; format++ {
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) {
			backup, err := exec.Command("gzip", "-dc", fmt.Sprintf("testdata/backup-%d.jsonl.gz", format)).Output()
			must(t, err)
			if label := fmt.Sprintf(`"format_version":%d,`, release.Formats[format].Backup); !strings.Contains(string(backup), label) {
				t.Errorf("the backup should have %s", label)
			}
			dir := t.TempDir()
			writeFile(t, dir, "backup", string(backup))
			grid := found(t, local.Options{Nodes: 1})
			operate(t, grid, "import", filepath.Join(dir, "backup"))
			expectBackup(t, grid.Nodes[0].Addr, format)
		})
	}
}

// expectBackup is expectFixture without the receipts and tokens, which no import keeps.
func expectBackup(t *testing.T, addr string, format release.Version) {
	t.Helper()
	for i := 1; i <= 200; i++ {
		expect(t, plain, addr, fmt.Sprint("GET key:", i), fmt.Sprint("value:", i))
	}
	large := strings.Repeat("0123456789", 30000)
	for _, step := range []struct {
		since         release.Version
		command, want string
	}{
		{release.V3, "GET deleted", "nil"}, {release.V3, "GET counter", "12"}, {release.V3, "SET lease x", "WRONGTYPE"},
		{release.V3, "GET large", large[:150000] + "patched" + large[150007:]},
		{release.V5, "GET largest", strings.Repeat("abcdefgh", 1<<17)}, {release.V5, "EXPIRETIME deadline", "4102444800"},
		{release.V6, "HGET hash b", "2"}, {release.V6, "SCARD set", "3"}, {release.V6, "ZSCORE ranks a", "1.5"},
		{release.V6, "LINDEX long 19999", fmt.Sprintf("%0100d", 19999)}, {release.V6, "GET {t}bound", "x"}, {release.V6, "GET {t}unbound", "nil"},
		{release.V7, "GET period", "3"}, {release.V7, "GET {s}b", "1"},
	} {
		if format >= step.since {
			expect(t, plain, addr, step.command, step.want)
		}
	}
	expectCentury(t, addr, "expiring")
}

const year = 365 * 24 * 3600

func expectFixture(t *testing.T, addr string, format release.Version) {
	t.Helper()
	for i := 1; i <= 200; i++ {
		expect(t, plain, addr, fmt.Sprint("GET key:", i), fmt.Sprint("value:", i))
	}
	lane, uuid, _ := strings.Cut(say(t, plain, addr, "GET ids"), " ")
	large := strings.Repeat("0123456789", 30000)
	for _, step := range [][2]string{
		{"GET deleted", "nil"}, {"GET expiring", "x"},
		{"ONCE " + lane + " INCRBY counter 5", "5"}, {"ONCE " + uuid + " INCRBY counter 7", "12"}, {"GET counter", "12"},
		{"GET large", large[:150000] + "patched" + large[150007:]},
		{"SET lease x", "WRONGTYPE"},
	} {
		expect(t, plain, addr, step[0], step[1])
	}
	eventually(t, "the expired key's countdown has ended", func() bool {
		got := say(t, plain, addr, "GET expired")
		if overdue := strings.Contains(got, "TRYAGAIN the key has expired"); got != "nil" && (!overdue || format >= release.V6) {
			t.Fatalf("GET expired: got %q", got)
		}
		return got == "nil"
	})
	expectCentury(t, addr, "expiring")
	expectRenewal(t, addr, "lease", "token")
	if format >= release.V5 {
		expectFixtureOfFormat5(t, addr)
	}
	if format >= release.V6 {
		expectFixtureOfFormat6(t, addr)
	}
	if format >= release.V7 {
		expectFixtureOfFormat7(t, addr)
	}
}

func expectFixtureOfFormat7(t *testing.T, addr string) {
	t.Helper()
	for _, step := range [][2]string{{"GET period", "3"}, {"GET period:over", "1"}, {"GET {s}a", "x"}} {
		expect(t, plain, addr, step[0], step[1])
	}
	const script = "redis.call('SET', KEYS[1], 'x') return redis.call('INCR', KEYS[2])"
	repeat, err := plain.Do(t.Context(), addr, "ONCE", "script@"+say(t, plain, addr, "GET micros"), "EVAL", script, "2", "{s}a", "{s}b")
	must(t, err)
	if repeat.Int != 1 {
		t.Errorf("the repeat of a script gave %v", repeat)
	}
	expect(t, plain, addr, "GET {s}b", "1")
}

func expectFixtureOfFormat6(t *testing.T, addr string) {
	t.Helper()
	for _, step := range [][2]string{
		{"HGET hash b", "2"}, {"SCARD set", "3"}, {"ZSCORE ranks a", "1.5"},
		{"LLEN long", "20000"}, {"LINDEX long 12345", fmt.Sprintf("%0100d", 12345)},
		{"ONCE pair@" + say(t, plain, addr, "GET micros") + " MSET {t}a 1 {t}b 2", "OK"}, {"GET {t}b", "2"},
		{"GET {t}from", "nil"}, {"GET {t}bound", "x"}, {"GET {t}unbound", "nil"},
	} {
		expect(t, plain, addr, step[0], step[1])
	}
	expectCentury(t, addr, "ranks")
	expectCentury(t, addr, "{t}to")
	expectRenewal(t, addr, "{t}lease", "{t}token")
}

func expectFixtureOfFormat5(t *testing.T, addr string) {
	t.Helper()
	ids := strings.Fields(say(t, plain, addr, "GET receipts:ids"))
	for i, id := range ids {
		expect(t, plain, addr, "ONCE "+id+" INCR receipts", fmt.Sprint(i+1))
	}
	micros := say(t, plain, addr, "GET micros")
	for _, step := range [][2]string{
		{"GET receipts", "74"}, {"ONCE closed@" + micros + " INCR receipts", "NOTAPPLIED"},
		{"ONCE ack~c@" + micros + " INCR fenced", "1"}, {"GET fenced", "2"},
		{"ONCE gone@" + micros + " DEL elsewhere", "1"}, {"GET elsewhere", "nil"},
		{"GET deadline", "x"}, {"GET rewritten", "2"}, {"GET released", "nil"},
		{"GET largest", strings.Repeat("abcdefgh", 1<<17)},
	} {
		expect(t, plain, addr, step[0], step[1])
	}
	if end, _ := strconv.Atoi(say(t, plain, addr, "EXPIRETIME deadline")); end < 4102444800-5 || end > 4102444800+5 {
		t.Errorf("a deadline has moved to %d", end)
	}
	expectCentury(t, addr, "rewritten")
	expectCentury(t, addr, "renewed")
	expectRenewal(t, addr, "renewed", "renewed:token")
}

func expectCentury(t *testing.T, addr, key string) {
	t.Helper()
	if left, _ := strconv.Atoi(say(t, plain, addr, "TTL "+key)); left < 50*year || left > 101*year {
		t.Errorf("%s, which was given a century, has %d s left", key, left)
	}
}

func expectRenewal(t *testing.T, addr, lease, tokenKey string) {
	t.Helper()
	renewal, err := plain.Do(t.Context(), addr, "LEASE.RENEW", lease, say(t, plain, addr, "GET "+tokenKey), "1000")
	must(t, err)
	if renewal.Elems[0].Int != 1 {
		t.Errorf("the token of %s was refused: %v", lease, renewal)
	}
}
