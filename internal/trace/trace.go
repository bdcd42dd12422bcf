// Package trace is a throwaway: all processes note the times of a failover in one shared file.
package trace

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	Vacated = iota
	Want
	Prepare
	Survey
	Serving
	Reply
	Failed
	Client
	Submit
	Done
	Sent
	Info
	kinds
)

type Shared struct {
	At, Switch atomic.Int64
	Slots      [16384][kinds]atomic.Int64
	Wait       [16384]atomic.Int64
	// By ms.
	Rounds, RoundTime, Commit, Late, Ops [200]atomic.Int64
	LastVacated, LongestRound            atomic.Int64
}

var S = func() *Shared {
	path := os.Getenv("TRACE")
	if path == "" {
		return new(Shared)
	}
	f, _ := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	f.Truncate(int64(unsafe.Sizeof(Shared{})))
	b, err := syscall.Mmap(int(f.Fd()), 0, int(unsafe.Sizeof(Shared{})), 3, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	if err != nil {
		panic(err)
	}
	return (*Shared)(unsafe.Pointer(&b[0]))
}()

func On(bit int64) bool { return S.Switch.Load()&bit != 0 }

func since() int64 {
	at := S.At.Load()
	if at == 0 {
		return 0
	}
	if d := time.Now().UnixMicro() - at; d > 0 && d < 200000 {
		return d
	}
	return 0
}

func raise(a *atomic.Int64, v int64) {
	if v > a.Load() {
		a.Store(v)
	}
}

func Note(slot uint16, kind int) {
	if S.At.Load() != 0 && S.Slots[slot][kind].Load() == 0 {
		S.Slots[slot][kind].Store(since())
	}
}

func Suspect() { Note(0, Vacated); raise(&S.LastVacated, since()) }

func Round(d time.Duration) {
	if t := since(); t > 0 {
		S.Rounds[t/1000].Add(1)
		S.RoundTime[t/1000].Add(d.Microseconds())
		raise(&S.LongestRound, d.Microseconds())
	}
}

func Commit(d time.Duration) {
	if t := since(); t > 0 {
		raise(&S.Commit[t/1000], d.Microseconds())
	}
}

func Op(slot uint16, wait, sent time.Duration, info int) {
	if wait&7 == 0 {
		if t := since(); t > 0 {
			S.Ops[t/20000].Add(1)
 S.Ops[20+t/20000].Add(wait.Microseconds())
		}
	}
	if wait < 10*time.Millisecond {
		return
	}
	if t := since(); t > 0 {
		S.Late[t/1000].Add(1)
		if wait.Microseconds() > S.Wait[slot].Load() {
			S.Wait[slot].Store(wait.Microseconds())
			S.Slots[slot][Client].Store(t)
			S.Slots[slot][Sent].Store(t-sent.Microseconds())
			S.Slots[slot][Info].Store(int64(info)*1000)
		}
	}
}

func Reset(sw int64) { *S = Shared{}; S.Switch.Store(sw) }
func Begin()         { S.At.Store(time.Now().UnixMicro()) }

func Report() {
	S.At.Store(0)
	ms := func(v int64) int64 { return (v + 500) / 1000 }
	dist := func(kind int) string {
		var l []int64
		for i := range S.Slots {
			if v := S.Slots[i][kind].Load(); v > 0 {
				l = append(l, v)
			}
		}
		if slices.Sort(l); len(l) == 0 {
			return "0"
		}
		return fmt.Sprintf("%d:%d/%d/%d", len(l), ms(l[0]), ms(l[len(l)/2]), ms(l[len(l)-1]))
	}
	worst, other := 0, int64(0)
	for i := range S.Wait {
		if S.Wait[i].Load() > S.Wait[worst].Load() {
			worst = i
		}
		if S.Slots[i][Serving].Load() == 0 {
			other = max(other, S.Wait[i].Load())
		}
	}
	first := S.Slots[0][Vacated].Load()
	var rounds, busy, commit, late int64
	for t := range int64(200) {
		late += S.Late[t].Load()
		if t >= first/1000 && t < first/1000+16 {
			rounds, busy, commit = rounds+S.Rounds[t].Load(), busy+S.RoundTime[t].Load(), max(commit, S.Commit[t].Load())
		}
	}
	w := func(k int) int64 { return ms(S.Slots[worst][k].Load()) }
	f, _ := os.OpenFile(os.Getenv("TRACE")+".txt", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o666)
	defer f.Close()
	gap := func(a, b int) string {
		var l []int64
		for i := range S.Slots {
			if s := &S.Slots[i]; s[Want].Load() > 0 && s[Serving].Load() > 0 && s[a].Load() > 0 && s[b].Load() > 0 {
				l = append(l, s[b].Load()-s[a].Load())
			}
		}
		if slices.Sort(l); len(l) == 0 {
			return "-"
		}
		return fmt.Sprintf("%d/%d", ms(l[len(l)/2]), ms(l[len(l)-1]))
	}
	var waits []int64
	for i := range S.Wait {
		waits = append(waits, -S.Wait[i].Load())
	}
	slices.Sort(waits)
	defer func() {
		fmt.Fprintf(f, " 30th=%d snt%s mean", ms(-waits[30]), dist(Sent))
		for _, i := range []int{0, 2, 3, 5, 9} {
			fmt.Fprintf(f, " %d", ms(S.Ops[20+i].Load()/max(S.Ops[i].Load(), 1)))
		}
		fmt.Fprintln(f)
	}()
	fmt.Fprintf(f, "s%d max%d oth%d late%d sus%d-%d w%s ok%s sv%s f%s r%d/%d/%d c%d | %s %s %s %s %s %s | snt%d sub%d p%d ok%d r%d d%d c%d i%d", S.Switch.Load(), ms(S.Wait[worst].Load()), ms(other), late,
		ms(first), ms(S.LastVacated.Load()), dist(Want), dist(Serving), dist(Survey), dist(Failed), rounds, ms(busy), ms(S.LongestRound.Load()), ms(commit),
		gap(Sent, Submit), gap(Submit, Prepare), gap(Prepare, Serving), gap(Serving, Reply), gap(Reply, Done), gap(Done, Client),
		w(Sent), w(Submit), w(Prepare), w(Serving), w(Reply), w(Done), w(Client), w(Info))
}
