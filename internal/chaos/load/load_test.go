package load

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	regcommand "github.com/regrid/regrid/internal/command"
	"github.com/regrid/regrid/internal/history"
	reg "github.com/regrid/regrid/internal/register"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/table"
)

const testWindow = 20 * time.Second

// fake is a one-process server on the real register code. It answers with errors
// and hangs up now and then, lawfully, and has room for one planted bug.
type fake struct {
	// bug may answer a command instead of the server.
	bug func(f *fake, args []string) []byte

	mu       sync.Mutex
	start    time.Time
	commands int
	slot     table.Slot
	seq      uint64
	register reg.Register
	memory   map[string][]byte
}

func (f *fake) run(args ...string) []byte {
	words := make([][]byte, len(args))
	for i, arg := range args {
		words[i] = []byte(arg)
	}
	parsed, err := regcommand.Lookup(words[0]).Parse(words, nil, nil)
	if err != nil {
		return resp.AppendError(nil, err.Error())
	}
	now, record := time.Since(f.start), f.slot.Get(parsed.Key)
	stored := reg.Stored{Key: parsed.Key, Head: record.Head(), AgeExact: true}
	if record.Live() {
		stored.Parts, stored.Age = f.slot.Parts(record), now-record.When().Stored
	}
	f.register.Open(stored, reg.Env{Wall: time.Now().UnixMicro(), Window: testWindow})
	reply := f.register.Apply(parsed.Op, nil)
	if f.register.Changed() {
		next := func() table.Ballot { f.seq++; return table.Ballot{Epoch: 1, Seq: f.seq} }
		change := table.Change{Key: parsed.Key}
		f.register.Seal(&change, next)
		change.Ballot = next()
		change.Stamp = change.Ballot
		f.slot.Propose(&change, table.When{Stored: now})
	}
	return regcommand.AppendRESP(nil, reply, false)
}

// answer returns nil to hang up.
func (f *fake) answer(args []string) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.commands++
	if f.bug != nil {
		if reply := f.bug(f, args); reply != nil {
			return reply
		}
	}
	write := args[0] != "REG.GET" && args[0] != "REG.WAIT"
	switch turn := f.commands % 1009; {
	case turn%200 == 1:
		return resp.AppendError(nil, "TRYAGAIN")
	case turn%200 == 2 && write:
		return resp.AppendError(nil, "UNKNOWN")
	case turn%200 == 3 && write:
		f.run(args...)
		return resp.AppendError(nil, "UNKNOWN")
	case turn == 4:
		f.run(args...)
		return nil
	}
	return f.run(args...)
}

func (f *fake) serve(conn net.Conn) {
	defer conn.Close()
	for commands := resp.NewReader(conn); ; {
		command, err := commands.Read()
		if err != nil {
			return
		}
		var args []string
		for _, word := range command.Elems {
			args = append(args, string(word.Bytes))
		}
		reply := f.answer(args)
		if _, err := conn.Write(reply); err != nil || reply == nil {
			return
		}
	}
}

// exercise loads a fake until it has seen a breach or that many commands.
func exercise(t *testing.T, bug func(*fake, []string) []byte, commands int64) Totals {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	f := &fake{bug: bug, start: time.Now(), slot: (&table.Table{BucketRecords: 256}).NewSlot(), memory: map[string][]byte{}}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go f.serve(conn)
		}
	}()
	addr, dir := listener.Addr().String(), t.TempDir()
	l := New(Config{
		Target: remote.Target{Addrs: []string{addr, addr}},
		Seed:   1, Callers: 64, Cold: 500, RetryWindow: testWindow, EvidenceDir: dir,
	})
	defer l.Close()
	stop, cancel := context.WithCancel(t.Context())
	go func() {
		for l.sent.Load() < commands && l.Totals().Breached == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	l.Preload(t.Context())
	l.Run(t.Context(), stop)
	l.ReadBack(t.Context())
	totals := l.Totals()
	if files, _ := filepath.Glob(filepath.Join(dir, "breach-*.json")); (len(files) > 0) != (totals.Breached > 0) {
		t.Errorf("%d breaches left %d files of evidence", totals.Breached, len(files))
	}
	return totals
}

func TestALawfulServerPasses(t *testing.T) {
	t.Parallel()
	totals := exercise(t, nil, 200_000)
	if totals.Breached > 0 || totals.Undecided > 0 || totals.Unread > 0 {
		t.Fatalf("%+v", totals)
	}
	if totals.Checked < totals.Sent || totals.ReadBack < 500 {
		t.Fatalf("not everything was checked: %+v", totals)
	}
}

// matches picks some of the commands of that name on keys of that class. It
// returns the command without its ONCE.
func (f *fake) matches(args []string, name, class string) ([]string, bool) {
	if args[0] == "ONCE" {
		args = args[2:]
	}
	return args, args[0] == name && strings.Contains(args[1], ":"+class+":") && f.commands%7 == 0
}

func staleRead(class string) func(*fake, []string) []byte {
	return func(f *fake, args []string) []byte {
		if _, ok := f.matches(args, "REG.GET", class); !ok {
			return nil
		}
		stale := f.memory[args[1]]
		f.memory[args[1]] = f.run(args...)
		return stale
	}
}

func forgetReceipt(f *fake, args []string) []byte {
	if args[0] != "ONCE" || args[2] != "REG.ADD" {
		return nil
	}
	if first := f.memory[args[1]]; len(first) > 0 && first[0] == byte(resp.Array) {
		return f.run(args[2:]...)
	}
	f.memory[args[1]] = f.run(args...)
	return f.memory[args[1]]
}

// rewrite changes a command on each attempt, so that its id still fits.
func rewrite(name, class string, change func([]string) []string) func(*fake, []string) []byte {
	return func(f *fake, args []string) []byte {
		bare, _ := f.matches(args, name, class)
		if bare[0] != name || !strings.Contains(bare[1], ":"+class+":") {
			return nil
		}
		return f.run(append(args[:len(args)-len(bare):len(args)-len(bare)], change(bare)...)...)
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		bug  func(*fake, []string) []byte
		want history.Promise
	}{
		"stale hot read":    {staleRead("hot-counter"), history.Linearizable},
		"stale cool read":   {staleRead("quota"), history.Linearizable},
		"forgotten receipt": {forgetReceipt, history.AtMostOnce},
		"false refusal": {func(f *fake, args []string) []byte {
			if _, ok := f.matches(args, "REG.SET", "hot-value"); !ok {
				return nil
			}
			f.run(args...)
			return resp.AppendError(nil, "CLUSTERDOWN")
		}, history.TrueRefusal},
		"lost cold write": {func(f *fake, args []string) []byte {
			if _, ok := f.matches(args, "REG.SET", "cold"); !ok {
				return nil
			}
			return []byte("*2\r\n:1\r\n:1\r\n")
		}, history.Linearizable},
		"ignored bound": {rewrite("REG.ADD", "quota", func(args []string) []string { return args[:3] }), history.QuotaHolds},
		"short lease":   {rewrite("LEASE.ACQUIRE", "lease", func(args []string) []string { return append(args[:3], "1") }), history.LeasesExclude},
		"early expiry": {rewrite("REG.SET", "expiring", func(args []string) []string {
			return append(args[:len(args)-1], "1")
		}), history.Linearizable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			totals := exercise(t, test.bug, 1_000_000)
			if !strings.Contains(strings.Join(totals.Breaches, "\n"), string(test.want)) {
				t.Fatalf("want a breach of %q, got %q", test.want, totals.Breaches)
			}
		})
	}
}
