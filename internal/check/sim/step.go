package sim

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
)

// This file steps a process's shards as the node's driver does: all that need it in turn, or
// each by itself. Shards that run side by side meet only when one advances and when it is
// flushed. So every real interleaving is an order of those, and the seed picks one.

// sharding says how a run's slots are spread over shards. With the zero value there is one.
type sharding struct {
	shards int
	// from is when the nodes begin to hear that they should spread their slots, if their upgrade is finished.
	from time.Duration
	// apart is the chance that shards step side by side.
	apart float64
}

// shardingOf gives three seeds in five several shards. Half of those spread their slots under
// faults. It draws no random number, so it changes no other run.
func shardingOf(seed uint64) sharding {
	s := sharding{shards: [...]int{1, 2, 4, 1, 2}[seed%5], apart: 0.7}
	if seed%2 == 1 {
		s.from = time.Duration(1+seed%47) * 100 * time.Millisecond
	}
	return s
}

func (w *world) layout() shard.Layout {
	l := shard.Layout{Shards: max(w.profile.sharding.shards, 1), Slots: w.profile.slots}
	if l.Slots == manySlots {
		l.StripeBits = 4
	}
	return l
}

// spreads reports whether a node has heard that it should.
func (w *world) spreads(id engine.NodeID) bool {
	heard := w.profile.sharding.from == 0 || w.now >= w.profile.sharding.from+time.Duration(id%4)*70*time.Millisecond
	return w.profile.sharding.shards > 1 && heard
}

// whole is the shard of an input that needs all of them.
const whole = shard.Most

// input is a call of the core that waits for a step of a shard.
type input struct {
	shard int
	call  func()
}

// stepper is what a process needs in order to step its shards.
type stepper struct {
	inputs []input
	// requests are those of each shard's next batch, which it gets in one call.
	requests [whole + 1][]*engine.Request
	// stepping is set while a step for the inputs is on its way, and alarm is when
	// the timer will go off.
	stepping bool
	alarm    time.Duration
	// due is when each shard needs its next step, and storing says that it waits for the disk.
	due     [shard.Most]time.Duration
	storing shard.Mask
	// diskLimit is what the core was last told.
	diskLimit int64
}

// input queues a call of the whole core for the next batch.
func (p *process) input(call func()) { p.inputFor(whole, call) }

func (p *process) inputFor(shard int, call func()) {
	p.inputs = append(p.inputs, input{shard, call})
	p.stepSoon()
}

// inputForEach lets each shard take the call in its own time.
func (p *process) inputForEach(call func(shard int)) {
	for i := range p.core.Len() {
		p.inputFor(i, func() { call(i) })
	}
}

func (p *process) stepSoon() {
	if !p.stepping {
		p.stepping = true
		p.after(p.about(p.profile.batching), func() {
			p.stepping = false
			p.step()
		})
	}
}

func (p *process) submit(request *engine.Request) {
	to := whole
	if p.core.IsSpread() {
		to = p.core.Of(request.Slot)
	}
	p.requests[to] = append(p.requests[to], request)
	if len(p.requests[to]) > 1 {
		return
	}
	p.inputFor(to, func() {
		batch := p.requests[to]
		p.requests[to] = nil
		if to == whole {
			p.core.SubmitAny(batch)
		} else {
			p.core.Submit(to, batch)
		}
	})
}

// receive queues a frame of the first channel, which is all that a cluster of one shard has.
func (p *process) receive(e *end, frame []byte) { p.receiveOn(e, packet{0, frame}) }

func (p *process) receiveOn(e *end, k packet) {
	p.inputFor(shard.Reader(k.channel), func() {
		if p.trace != nil {
			p.logf("%v <- %v on %d: %s", p, e.other.owner, k.channel, k.describe())
		}
		if err := p.core.Receive(k.channel, e.peer(), k.frame); err != nil {
			p.failf("%v refuses a frame from %v: %v", p, e.other.owner, err)
		}
		clear(k.frame) // The core may keep no reference.
	})
}

func (p *process) step() {
	if p.dead || p.paused {
		return
	}
	p.totals.Steps++
	if !p.clock.frozen {
		p.mono += p.clock.measure(p.now - p.stepped)
	}
	p.stepped = p.now
	if p.store.Full() {
		p.store.Replenish()
	}
	p.core.File.SetCapacity(p.store.Capacity())
	wanted, all := p.wanted()
	if all || !p.core.IsSpread() || !p.chance(p.profile.sharding.apart) {
		p.stepTogether(wanted)
	} else {
		p.stepApart(wanted)
	}
	p.startCommit()
	p.planNextStep()
	p.observe(p)
	p.clearSign()
}

// wanted returns the shards that need a step, and whether something needs the whole core.
func (p *process) wanted() (wanted shard.Mask, all bool) {
	all = p.core.Len() == 1 || p.clock.frozen || p.diskLimit != p.store.LiveLimit() ||
		p.spreads(p.id) && !p.core.Spreading() && !p.core.IsSpread()
	for _, in := range p.inputs {
		if in.shard == whole {
			all = true
		} else {
			wanted[in.shard] = true
		}
	}
	for i := range p.core.Len() {
		wanted[i] = wanted[i] || all || p.due[i] <= p.now
	}
	return wanted, all
}

func (p *process) stepTogether(wanted shard.Mask) {
	steps := p.core.AdvanceTogether(wanted, p.mono, p.clock.wall(p.now))
	version := p.upgrade.versionAt(p.now, p.id)
	p.store.SetFormat(version)
	p.core.SetVersion(version)
	p.diskLimit = p.store.LiveLimit()
	p.core.SetDiskLimit(p.diskLimit)
	p.core.SetMemory(p.memory)
	if p.spreads(p.id) {
		p.core.Spread()
	}
	inUse := p.core.InUse()
	for i := range p.core.Len() {
		if steps[i] {
			p.finishStep(i)
		} else if inUse != p.core.InUse() {
			p.due[i] = p.now
		}
	}
}

// stepApart begins the steps of some shards in one order, and ends them in another. A commit may start in between.
func (p *process) stepApart(wanted shard.Mask) {
	var begun []int
	for _, i := range p.rng.Perm(p.core.Len()) {
		if wanted[i] && (len(begun) == 0 || p.chance(0.5)) {
			p.core.Advance(i, p.mono, p.clock.wall(p.now))
			begun = append(begun, i)
		}
	}
	p.rng.Shuffle(len(begun), func(i, j int) { begun[i], begun[j] = begun[j], begun[i] })
	for _, i := range begun {
		p.finishStep(i)
		if p.chance(0.5) {
			p.startCommit()
		}
	}
}

// finishStep gives a shard its inputs, flushes it, and does what results. The first takes those for the whole core.
func (p *process) finishStep(shard int) {
	p.core.SetJams(shard, p.drawJams())
	its := func(in input) bool { return in.shard%whole == shard }
	for i := 0; i < len(p.inputs); i++ {
		if in := p.inputs[i]; its(in) {
			in.call()
		}
	}
	p.inputs = slices.DeleteFunc(p.inputs, its)
	ready, notices := p.core.Flush(shard)
	p.due[shard], p.storing[shard] = p.now+ready.Wake, ready.Storing
	for _, notice := range notices {
		p.net.send(p, notice.Channel, notice.Frame)
	}
	for _, frame := range ready.Frames {
		p.net.send(p, shard, frame)
	}
	for _, request := range ready.Done {
		request.Context.(func())()
	}
	for _, id := range ready.HangUp {
		if e := p.links[id]; e != nil {
			p.net.close(e)
		}
	}
	for _, id := range ready.Dial {
		p.net.dial(p, id)
	}
}

func (p *process) drawJams() (jams []engine.NodeID) {
	for _, m := range p.machines {
		if p.stormy && m.id != p.id && p.profile.jams > 0 && p.chance(p.profile.jams) {
			jams = append(jams, m.id)
		}
	}
	return jams
}

func (p *process) planNextStep() {
	if len(p.inputs) > 0 {
		p.stepSoon()
	}
	if p.clock.frozen {
		p.setAlarm(100 * time.Millisecond)
	} else {
		p.setAlarm(max(slices.Min(p.due[:p.core.Len()])-p.now, p.profile.batching))
	}
}

func (p *process) setAlarm(wait time.Duration) {
	at := p.now + wait
	if p.now < p.alarm && p.alarm <= at {
		return
	}
	p.alarm = at
	p.after(wait, func() {
		if p.alarm == at {
			p.step()
		}
	})
}

func (p *process) startCommit() {
	if p.dead {
		return
	}
	if commit, due := p.core.File.NextCommit(); due {
		p.commit = &commit
		p.after(p.about(p.profile.syncTime), p.finishCommit)
	}
}

// noteStored wakes only the shards that wait for the disk.
func (p *process) noteStored() {
	p.core.File.Stored()
	for i, storing := range p.storing {
		if storing {
			p.inputFor(i, func() {})
		}
	}
	p.stepSoon()
}
