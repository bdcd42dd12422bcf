package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
)

// This file steps a process's links and shards as the node's driver does: all that need it in turn, or
// each by itself. Shards that run side by side meet the hub and each other when one advances and when
// it is flushed. The seed picks an order of those, and of the hub's own turns.

// input is a call that waits for a turn of the links, or for one of the whole core.
type input struct {
	whole bool
	call  func()
}

// stepper is what a process needs in order to step its shards.
type stepper struct {
	inputs []input
	// requests are those of each shard's next step, and taken those of the one under way, which it gets in one call.
	requests, taken [shard.Most][]*engine.Request
	// stepping is set while a step for the inputs is on its way, and alarm is when
	// the timer will go off.
	stepping bool
	alarm    time.Duration
	// due is when each shard needs its next step, and linksDue when the links do.
	due      [shard.Most]time.Duration
	linksDue time.Duration
	// stuck are the shards whose steps a story keeps from ending, and begun those with one under way.
	stuck, begun hub.Mask
	// told is what the core was last told.
	told settings
}

type settings struct {
	version     release.Version
	diskLimit   int64
	memory      engine.Memory
	prefixLimit int64
}

// input queues a call of the whole core for the next step.
func (p *process) input(call func()) {
	p.inputs = append(p.inputs, input{true, call})
	p.stepSoon()
}

// linkInput queues a call of its links.
func (p *process) linkInput(call func(*hub.Hub)) {
	p.inputs = append(p.inputs, input{false, func() { call(p.core.Links) }})
	p.stepSoon()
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
	to := p.core.Layout().Of(request.Slot)
	p.requests[to] = append(p.requests[to], request)
	p.stepSoon()
}

// receive queues a frame.
func (p *process) receive(e *end, frame []byte) {
	p.linkInput(func(links *hub.Hub) {
		if p.trace != nil {
			p.logf("%v <- %v: %s", p, e.other.owner, describeFrame(frame))
		}
		held := &hold{frame: frame, count: 1}
		if err := links.Receive(e.peer(), frame, held); err != nil {
			p.failf("%v refuses a frame from %v: %v", p, e.other.owner, err)
		}
		held.Release()
	})
}

// hold wipes a frame as soon as the core has let go of it.
type hold struct {
	frame []byte
	count int
}

func (h *hold) Keep() { h.count++ }

func (h *hold) Release() {
	if h.count--; h.count == 0 {
		clear(h.frame)
	}
}

func (p *process) step() {
	if p.dead || p.paused {
		return
	}
	if q := p.quota; q.period > 0 && p.now%q.period > q.runs {
		wait := q.period - p.now%q.period
		p.resumed = p.now + wait
		p.setAlarm(wait)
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
	p.core.File.SetCapacity(cmp.Or(p.capacity, p.store.Capacity()))
	p.listen()
	if p.stuck == 0 && (p.clock.frozen || p.told != p.settings() || len(p.inputs) > 0) {
		p.callWhole()
	}
	if p.core.Len() > 1 && p.chance(p.profile.sharding.apart) {
		p.stepApart()
	} else {
		for i := range p.core.Len() {
			if p.needsStep(i) {
				p.begin(i)
				p.finishStep(i)
			}
		}
	}
	p.speak()
	p.startCommit()
	p.noteBusy()
	p.planNextStep()
	p.observe(p)
	p.clearSign()
}

// busyOf draws nothing, and leaves out the low seeds that tests name.
func busyOf(seed uint64) float64 {
	if seed < firstTagSeed {
		return 0
	}
	return [...]float64{0, 0, 0.5, 0.5, 0.8, 1, 1}[seed%7]
}

func (p *process) noteBusy() {
	if busy, elapsed := cmp.Or(p.busy, p.profile.busy), p.now-p.busyAt; busy > 0 && elapsed >= engine.BusyEvery {
		p.core.NoteBusy(busy, p.crowded, 1, elapsed)
		p.busyAt = p.now
	}
}

func (p *process) settings() settings {
	return settings{p.upgrade.versionAt(p.now, p.id), cmp.Or(p.liveLimit, p.store.LiveLimit()), p.memory, p.ration.limit}
}

func (p *process) needsStep(shard int) bool {
	if p.begun.Has(shard) {
		return !p.stuck.Has(shard)
	}
	return p.core.Pending(shard) || len(p.requests[shard]) > 0 || p.due[shard] <= p.now
}

// listen gives the links their inputs.
func (p *process) listen() {
	p.core.Listen(p.mono, p.clock.wall(p.now))
	p.core.Links.SetJams(p.drawJams())
	p.runInputs(false)
	p.core.Links.Tick()
}

func (p *process) runInputs(whole bool) {
	for i := 0; i < len(p.inputs); i++ {
		if in := p.inputs[i]; in.whole == whole {
			in.call()
		}
	}
	p.inputs = slices.DeleteFunc(p.inputs, func(in input) bool { return in.whole == whole })
}

// callWhole waits for the steps that are under way, and then makes the calls that need the whole core.
func (p *process) callWhole() {
	for i := range p.begun.Each {
		p.finishStep(i)
	}
	p.core.Look(p.mono, p.clock.wall(p.now))
	if now := p.settings(); now != p.told {
		p.told = now
		p.store.SetFormat(now.version)
		p.core.SetVersion(now.version)
		p.core.SetDiskLimit(now.diskLimit)
		p.core.SetMemory(now.memory)
		p.core.SetPrefixes(p.listedPrefixes())
	}
	p.runInputs(true)
	clear(p.due[:])
}

// stepApart begins the steps of some shards in one order, and ends them in another. In between the links may
// send what there is, and a commit may start.
func (p *process) stepApart() {
	var begun []int
	for _, i := range p.rng.Perm(p.core.Len()) {
		if p.needsStep(i) && (len(begun) == 0 || p.chance(0.5)) {
			p.begin(i)
			begun = append(begun, i)
		}
	}
	p.rng.Shuffle(len(begun), func(i, j int) { begun[i], begun[j] = begun[j], begun[i] })
	for n, i := range begun {
		if n > 0 && p.chance(0.2) { // It stays under way while more arrives.
			continue
		}
		p.finishStep(i)
		if p.chance(0.5) {
			p.speak()
			p.startCommit()
		}
	}
}

// begin advances a shard and gives it its requests, unless its step is under way.
func (p *process) begin(shard int) {
	if p.begun.Has(shard) {
		return
	}
	p.begun = p.begun.With(shard, true)
	p.core.Advance(shard, p.mono, p.clock.wall(p.now))
	p.taken[shard], p.requests[shard] = p.requests[shard], nil
}

// finishStep flushes a shard, and ends the requests that are done.
func (p *process) finishStep(shard int) {
	if p.stuck.Has(shard) {
		return
	}
	p.core.Submit(shard, p.taken[shard])
	ready := p.core.Flush(shard)
	p.begun, p.taken[shard], p.due[shard] = p.begun.With(shard, false), nil, p.now+ready.Wake
	for _, request := range ready.Done {
		request.Context.(func())()
	}
}

// speak does what the links call for.
func (p *process) speak() {
	ready := p.core.Links.Flush()
	p.linksDue = p.now + ready.Wake
	for _, frame := range ready.Frames {
		p.net.send(p, frame)
	}
	for _, refusal := range ready.Refused {
		p.failf("%v refuses a message from node %d: %v", p, refusal.ID, refusal.Cause)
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
	due, soon := p.linksDue, len(p.inputs) > 0 && p.stuck == 0
	for i := range p.core.Len() {
		if !p.stuck.Has(i) {
			due, soon = min(due, p.due[i]), soon || p.begun.Has(i) || p.core.Pending(i) || len(p.requests[i]) > 0
		}
	}
	if soon {
		p.stepSoon()
	}
	if p.clock.frozen {
		p.setAlarm(100 * time.Millisecond)
	} else {
		p.setAlarm(max(due-p.now, p.profile.batching))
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

func (p *process) noteStored() {
	p.core.File.Stored()
	p.stepSoon()
}
