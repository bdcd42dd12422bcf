package execute

import (
	"fmt"
	"math/bits"
)

// This file has what the Executor relies on. A broken invariant stops the process, since to go on could
// store or answer something wrong. No check depends on what a client sends.

// AssertSealed panics if a register is open, as it is if some path has forgotten sealAll. When completes the message.
// An open register has the clock and the stored bytes of its opening, and a change that nothing else can see yet.
func (x *Executor) AssertSealed(when string) {
	if x.working.taken != 0 || len(x.working.pins.all) > 0 {
		x.broken("no register is open " + when)
	}
}

func (x *Executor) assert(holds bool, invariant string) {
	if !holds {
		x.broken(invariant)
	}
}

func (x *Executor) broken(invariant string) {
	panic(fmt.Sprintf("execute: the invariant that %s is broken: %d open, %d pinned, %d open rounds, %d replies of %d bytes waiting, %d bytes put off",
		invariant, bits.OnesCount64(uint64(x.working.taken)), len(x.working.pins.all), len(x.touched),
		x.rounds.waiting, x.rounds.waitingBytes, x.backlog.bytes))
}

// assertAccounts checks the sums that admit requests. One that drifted would refuse all, or bound nothing.
func (x *Executor) assertAccounts() {
	rs, b := &x.rounds, &x.backlog
	x.assert(rs.waiting >= 0 && rs.waitingBytes >= 0, "no reply is counted off twice")
	x.assert(b.bytes >= 0, "no operation that was put off is counted off twice")
	x.assert(b.bytes == 0 || !b.empty(), "some operation that was put off has a turn")
}

// isClear reports whether no request and no cut would be lost if the tenure were forgotten.
func (t *tenure) isClear() bool {
	awaitsReply := t.open != nil || t.first != nil || len(t.deferred) > 0
	return !awaitsReply && !t.watches.Any() && !t.cuts.Any()
}
