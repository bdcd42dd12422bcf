package load

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	regcommand "github.com/regrid/regrid/internal/server/command"
	reg "github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/turns"
)

const testWindow = 20 * time.Second

// fake is a one-process server on the real register code. It answers with errors
// and hangs up now and then, lawfully, and has room for one planted bug.
type fake struct {
	// bug may answer a command instead of the server.
	bug func(f *fake, args []string) []byte
	// exportBug may spoil an export.
	exportBug func(map[string]listed)

	mu         sync.Mutex
	start      time.Time
	commands   int
	slot       table.Slot
	seq        uint64
	registers  [accounts + 2]reg.Register
	memory     map[string][]byte
	scripts    regcommand.Scripts
	surveyKeys map[string]bool
	turns      turns.Keeper
}

func (f *fake) parse(args []string) (regcommand.Parsed, error) {
	words := make([][]byte, len(args))
	for i, arg := range args {
		words[i] = []byte(arg)
	}
	return regcommand.Lookup(words[0]).Parse(words, nil, &f.scripts)
}

// run takes a transaction as EXEC, followed by a word for each of its commands.
func (f *fake) run(args ...string) []byte {
	if at := slices.Index(args, "EXEC"); at >= 0 {
		var whole regcommand.Transaction
		if at > 0 {
			whole.ID, _ = op.ParseID([]byte(args[1]))
		}
		for _, step := range args[at+1:] {
			parsed, _ := f.parse(strings.Fields(step))
			whole.Steps = append(whole.Steps, parsed)
		}
		return f.apply(whole.Join())
	}
	switch {
	case args[0] == "SCAN":
		return f.scan(args)
	case args[0] == "MGET" && len(args) > 2:
		reply := resp.AppendArray(nil, len(args)-1)
		for _, key := range args[1:] {
			reply = append(reply, f.run("GET", key)...)
		}
		return reply
	case len(args) > 4 && args[2] == "DEL":
		return f.deleteEach(args[:3], args[3:])
	}
	return f.apply(f.parse(args))
}

func (f *fake) deleteEach(command, keys []string) []byte {
	var deleted int64
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if string(f.run(append(slices.Clone(command), key)...)) == ":1\r\n" {
			deleted++
		}
	}
	return resp.AppendInt(nil, deleted)
}

// scan lists everything for the first part of the slots, and nothing for the rest.
func (f *fake) scan(args []string) []byte {
	var keys []string
	if args[1] == "0" {
		keys = slices.Collect(maps.Keys(f.surveyed()))
	}
	return resp.AppendCommand(resp.AppendBulk(resp.AppendArray(nil, 2), "0"), keys...)
}

func (f *fake) surveyed() map[string]listed {
	present := map[string]listed{}
	for key := range f.surveyKeys {
		reply, _ := resp.NewReader(bytes.NewReader(f.run("REG.GET", key))).Read()
		if version := reply.Elems[0].Int; version != 0 {
			present[key] = listed{key, uint64(version), string(reply.Elems[1].Bytes)}
		}
	}
	return present
}

func (f *fake) export(_ context.Context, _ remote.Target, w io.Writer) error {
	f.mu.Lock()
	present := f.surveyed()
	f.mu.Unlock()
	if f.exportBug != nil {
		f.exportBug(present)
	}
	for _, line := range present {
		if err := json.NewEncoder(w).Encode(line); err != nil {
			return err
		}
	}
	return nil
}

func (f *fake) apply(parsed regcommand.Parsed, err error) []byte {
	if err != nil {
		return resp.AppendError(nil, err.Error())
	}
	if key := string(parsed.Key); strings.Contains(key, ":survey:") {
		f.surveyKeys[key] = true
	}
	now, keys := time.Since(f.start), slices.AppendSeq([][]byte{parsed.Key}, op.OtherKeys(parsed.Op))
	var group reg.Group
	for i, key := range keys {
		if f.open(&f.registers[i], key, now); len(keys) > 1 {
			group.Add(&f.registers[i])
		}
	}
	reply := f.registers[0].Apply(parsed.Op, nil)
	group.Disband()
	for i, key := range keys {
		f.seal(&f.registers[i], key, now)
	}
	return regcommand.AppendRESP(nil, reply, false)
}

func (f *fake) open(r *reg.Register, key []byte, now time.Duration) {
	record := f.slot.Get(key)
	stored := reg.Stored{Key: key, Head: record.Head()}
	if record.Live() {
		stored.Parts, stored.Age = f.slot.Parts(record), now-record.When().Stored
	}
	r.Open(stored, reg.Env{Wall: time.Now().UnixMicro(), Window: testWindow, Turns: &f.turns})
}

func (f *fake) seal(r *reg.Register, key []byte, now time.Duration) {
	if r.TakeWork(0); r.Changed() {
		next := func() table.Ballot { f.seq++; return table.Ballot{Epoch: 1, Seq: f.seq} }
		change := table.Change{Key: key}
		r.Seal(&change, next)
		change.Ballot = next()
		change.FirstBallot = change.Ballot
		f.slot.Propose(&change, table.When{Stored: now})
	}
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
	write := isWrite(args)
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

func isWrite(args []string) bool {
	if args[0] == "EXEC" {
		return isWrite(strings.Fields(args[1]))
	}
	return !slices.Contains(strings.Fields("REG.GET REG.WAIT GET MGET GETRANGE EXISTS STRLEN EVAL_RO SCAN HGETALL ZRANGE SMEMBERS LRANGE"), args[0])
}

func (f *fake) serve(conn net.Conn) {
	defer conn.Close()
	var queue []string
	for commands := resp.NewReader(conn); ; {
		command, err := commands.Read()
		if err != nil {
			return
		}
		var args []string
		for _, word := range command.Elems {
			args = append(args, string(word.Bytes))
		}
		reply := []byte("+QUEUED\r\n")
		switch {
		case args[0] == "MULTI":
			queue, reply = []string{"EXEC"}, []byte("+OK\r\n")
		case args[len(args)-1] == "EXEC":
			queue, reply = nil, f.answer(append(args, queue[1:]...))
		case queue != nil:
			queue = append(queue, strings.Join(args, " "))
		default:
			reply = f.answer(args)
		}
		if _, err := conn.Write(reply); err != nil || reply == nil {
			return
		}
	}
}

// exercise loads a fake until it has seen a breach, or that many commands and two
// listings of each kind, and two rounds of each solo caller.
func exercise(t *testing.T, f *fake, commands int64) Totals {
	if testing.Short() {
		if f.bug != nil || f.exportBug != nil {
			t.Skip("under the race detector a planted bug takes minutes to show, and the lawful server has the same callers")
		}
		commands /= 10
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	f.start, f.slot = time.Now(), (&table.Table{BucketRecords: 256}).NewSlot()
	f.memory, f.surveyKeys = map[string][]byte{}, map[string]bool{}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go f.serve(conn)
		}
	}()
	addr, dir := listener.Addr().String(), t.TempDir()
	l := New(Config{
		Target: remote.Target{Addrs: []string{addr, addr}},
		Seed:   1, Callers: 64, Cold: 500, RetryWindow: testWindow, EvidenceDir: dir, Export: f.export,
	})
	defer l.Close()
	stop, cancel := context.WithCancel(t.Context())
	go func() {
		for (l.sent.Load() < commands || min(l.scans.Load(), l.exports.Load(), l.sweeps.Load(), l.transfers.Load(), l.collected.Load(), l.ushered.Load()) < 2) && l.Totals().Breached == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	l.Preload(t.Context())
	l.Run(t.Context(), stop)
	l.ReadBack(t.Context())
	totals := l.Totals()
	inHistory := strings.Contains(strings.Join(totals.Breaches, ""), "broken promise")
	if files, _ := filepath.Glob(filepath.Join(dir, "breach-*.json")); (inHistory && len(files) == 0) || (totals.Breached == 0 && len(files) > 0) {
		t.Errorf("%d breaches left %d files of evidence", totals.Breached, len(files))
	}
	return totals
}

func TestALawfulServerPasses(t *testing.T) {
	t.Parallel()
	totals := exercise(t, &fake{}, 200_000)
	if totals.Breached > 0 || totals.Undecided > 0 || totals.Unread > 0 {
		t.Fatalf("%+v", totals)
	}
	if totals.Checked < totals.Sent || totals.ReadBack < 500 || totals.Spelled == 0 {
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

func staleReadBy(name, class string) func(*fake, []string) []byte {
	return func(f *fake, args []string) []byte {
		if _, ok := f.matches(args, name, class); !ok {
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
		"stale hot read":    {staleReadBy("REG.GET", "hot-counter"), history.Linearizable},
		"stale cool read":   {staleReadBy("REG.GET", "quota"), history.Linearizable},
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
			totals := exercise(t, &fake{bug: test.bug}, 1_000_000)
			if !strings.Contains(strings.Join(totals.Breaches, "\n"), string(test.want)) {
				t.Fatalf("want a breach of %q, got %q", test.want, totals.Breaches)
			}
		})
	}
}
