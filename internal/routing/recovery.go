package routing

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// CallShare is what a small call earns when it begins, and again when it ends. Together that is half of its packet.
	CallShare = 80
	// RecoverySavings is what a client that seldom calls has for one failover, or to find out that datagrams do not pass.
	RecoverySavings = 2 << 10
	// RecoveryFloor is how much of a debt lapses in each second. Only calls and replies bring the savings back.
	RecoveryFloor = 250
	// mostDebt keeps a client from being mute for over two seconds.
	mostDebt = 2 * RecoveryFloor
)

// Recovery is the bytes that a client may send for want of an answer: repeated datagrams, probes, and connections in place of silent ones.
// It follows the client's own rate of calls, so that many clients cannot keep full a link which their calls alone do not fill.
// The zero value is full, and it is safe for concurrent use. See journal/recovery-budget.md.
type Recovery struct {
	// earned and roomy are what has happened since the last use.
	earned atomic.Int64
	roomy  atomic.Bool

	mu sync.Mutex
	// spent is negative if a busy client has more than its savings. It keeps what it earns in about hedgeMemory.
	spent  float64
	usedAt time.Duration
	// nextWhole is when SpendWhole next needs no savings, and nextAgain is the same for SpendAgain.
	nextWhole, nextAgain time.Duration
}

// Earn is for calls.
func (r *Recovery) Earn(bytes int) { r.earned.Add(int64(bytes)) }

// Passed is for a packet whose reply has met no queue. That shows room, and pays for two more.
func (r *Recovery) Passed(bytes int) {
	r.Earn(2 * bytes)
	r.NoteRoom()
}

// NoteRoom is for any sign that the link has room. It ends any debt, and the wait for the next handshake.
func (r *Recovery) NoteRoom() {
	if !r.roomy.Load() {
		r.roomy.Store(true)
	}
}

// Spend reports whether a packet may go. Any may while there is no debt, so that small ones cannot starve large ones.
func (r *Recovery) Spend(bytes int, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.settle(now); r.spent >= RecoverySavings {
		return false
	}
	r.take(bytes)
	return true
}

// Charge counts bytes that go in any case.
func (r *Recovery) Charge(bytes int, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settle(now)
	r.take(bytes)
}

// SpendWhole is for a handshake, which is more than a debt may be. Unless it has been saved up, it goes only as often as the floor pays for all of it.
func (r *Recovery) SpendWhole(bytes int, now time.Duration) bool {
	return r.spendInTurn(bytes, now, &r.nextWhole)
}

// SpendAgain is for a handshake in place of one that has not ended. It waits for SpendWhole's turn, but leaves that free, or a frozen node would take each.
func (r *Recovery) SpendAgain(bytes int, now time.Duration) bool {
	return r.spendInTurn(bytes, now, &r.nextAgain)
}

func (r *Recovery) spendInTurn(bytes int, now time.Duration, next *time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.settle(now); r.spent+float64(bytes) > RecoverySavings {
		if now < max(r.nextWhole, *next) {
			return false
		}
		*next = now + time.Duration(bytes)*time.Second/RecoveryFloor
	}
	r.take(bytes)
	return true
}

func (r *Recovery) take(bytes int) { r.spent = min(r.spent+float64(bytes), RecoverySavings+mostDebt) }

func (r *Recovery) settle(now time.Duration) {
	elapsed := max(now-r.usedAt, 0)
	r.usedAt += elapsed
	if r.roomy.Swap(false) {
		r.spent, r.nextWhole, r.nextAgain = min(r.spent, RecoverySavings), 0, 0
	}
	if r.spent -= float64(r.earned.Swap(0)); r.spent < 0 {
		r.spent *= float64(hedgeMemory) / float64(hedgeMemory+elapsed)
	} else if r.spent >= RecoverySavings {
		r.spent = max(r.spent-RecoveryFloor*elapsed.Seconds(), RecoverySavings-1)
	}
}
