// Package sim runs a small cluster, made of the real core and the real store, on
// a fake network, fake clocks and fake disks. One seed decides everything, so a
// failure can be replayed with a trace:
//
//	go run ./internal/check/sim/simulate --from SEED --count 1 --trace
//
// A run founds a cluster and works it through a storm, scenes, a saga, raids, flips or tears. Then it heals
// the faults and demands progress and full trust, and has package history check
// all that the clients saw.
package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// Totals count what runs did.
type Totals struct {
	// Attempts are commands sent, and Results those of them that got a result.
	Attempts, Results int
	Faults            int
	Steps             int
	Frames, Commits   int
	// Exports counts those that got to their end.
	Exports int
	// Chained counts the operations that have run under a chained id.
	Chained int
	// Heard counts the messages that listeners have checked, and Taken the elements of blocking pops.
	Heard, Taken int
	Time         time.Duration
}

// Add adds other to t.
func (t *Totals) Add(other Totals) {
	t.Attempts += other.Attempts
	t.Results += other.Results
	t.Faults += other.Faults
	t.Steps += other.Steps
	t.Frames += other.Frames
	t.Commits += other.Commits
	t.Exports += other.Exports
	t.Chained += other.Chained
	t.Heard += other.Heard
	t.Taken += other.Taken
	t.Time += other.Time
}

// ErrUnsafe marks a run in which clients got a wrong answer, two owners served one epoch,
// or one proposed what would stop its slot. Other failures are a lack of progress, or a panic.
var ErrUnsafe = errors.New("unsafe")

// Options adjust a run.
type Options struct {
	// Trace, unless nil, gets a line for each event.
	Trace io.Writer
	// Faults names the kinds to inject. With none, the seed picks a few.
	Faults []string
	// Scenes, Sagas, Raids, Flips and Tears each rule out the other kinds of run.
	Scenes, Sagas, Raids, Flips, Tears bool
	// Tags has operations name several keys, whatever the seed. So do Tears.
	Tags bool
	// Followers has two prefixes followed, whatever the seed.
	Followers bool
	// Settings has the replicas and the retry window change in every storm, and in all scenes.
	Settings bool
	// Shops has clients use every feature of a hash tag's keys, and Squeeze has the run end with too little room, whatever the seed.
	Shops, Squeeze bool
	// Chains has clients chain some ids, whatever the seed.
	Chains bool
	// Shards, unless nil, has the numbers of shards that the processes take in turn, whatever the seed.
	Shards []int
	// Channels has scripts publish to listeners, whatever the seed.
	Channels bool
	// Pops has callers take from a list by blocking pops, whatever the seed.
	Pops bool
}

// Run plays one seed.
func Run(seed uint64, opts Options) (Totals, error) {
	w := newWorld(seed, opts.Trace)
	// This draws no random number, so it changes no other run.
	opts.Raids = opts.Raids || seed%raidEvery == raidEvery-1 && !opts.Scenes && !opts.Sagas && len(opts.Faults) == 0
	opts.Flips = opts.Flips || seed%flipEvery == flipEvery-1 && !opts.Scenes && !opts.Sagas && len(opts.Faults) == 0
	var err error
	if w.faults, err = chooseFaults(w.rng, opts.Faults); err != nil {
		return Totals{}, err
	}
	w.profile, w.upgrade = drawProfile(&w.timeline, w.faults, opts), upgradeOf(seed)
	w.profile.addRosters(seed)
	if opts.Tags || opts.Tears || seed >= firstTagSeed && seed%tagEvery == 0 {
		w.profile.addTags(&w.timeline)
	}
	if opts.Shops || seed >= firstShopSeed && w.chance(0.5) {
		w.addShops()
	}
	if opts.Squeeze || seed >= firstShopSeed && w.chance(0.5) {
		w.addSqueeze()
	}
	if opts.Settings || seed%configureEvery == configureEvery-1 {
		w.profile.allowSettings(seed)
	}
	w.profile.chains = opts.Chains || seed >= firstChainSeed && seed%2 == 0
	w.profile.sharding, w.profile.busy = shardingOf(seed), busyOf(seed)
	if opts.Shards != nil {
		w.profile.sharding.shards = opts.Shards
	}
	if opts.Followers || seed >= firstFollowerSeed && seed%followEvery == 0 {
		w.addFollowers()
	}
	if opts.Channels || seed >= firstChannelSeed && seed%channelEvery == 0 {
		w.addChannel()
	}
	if opts.Pops || seed >= firstPopSeed && seed%popEvery == 0 {
		w.addQueue()
	}
	err = w.guard(w.play)
	w.totals.Time = w.now
	if err != nil {
		err = fmt.Errorf("seed %d, at %v: %w", seed, w.now, err)
	}
	return w.totals, err
}

// world is all that there is in one run.
type world struct {
	// boots counts the machines' starts, and wrongOne is the last whose wall clock has jumped.
	boots uint64
	// starts counts the processes that have.
	starts   int
	wrongOne *machine

	timeline
	membership
	configuration
	harms
	profile profile
	upgrade upgrade
	ration  ration
	faults  []fault
	net     network
	// machines are those at hand, and away those that a saga keeps off for long.
	machines, away []*machine
	// stormy is set while clients work and faults happen.
	stormy bool
	// repairs end the faults that are in force.
	repairs []func()
	// leapsDue counts the leaps of time that are yet to come. Each ends the requests that it meets.
	leapsDue int
	// isolations end the cuts that a raid lifts when it splits the cluster.
	isolations []func()
	// absentUntil is when a node was last out of touch.
	absentUntil time.Duration
	// overwhelmed is set from the loss of a majority until it has been recovered from.
	overwhelmed bool
	// shortage, unless nil, begins the squeeze with which the run ends.
	shortage func() (lift func())
	// idsClosedUpTo is the latest closure that has been asked for.
	idsClosedUpTo int64
	// doomed tells of the first proposal that its owner knew to be so.
	doomed error
	// tenures says which run served under each epoch of each slot.
	tenures map[tenure]*process

	// changes counts those of any node's standing in any slot.
	changes int

	keys     []*key
	clients  []*client
	inFlight int
	// followed says that the run has followers.
	followed  bool
	followers []*follower
	// broadcast is nil unless the run has a channel.
	broadcast *broadcast
	// dispatch is nil unless it has blocking pops.
	dispatch *dispatch
	// These count up, to give unique names.
	connections uint32
	operations  uint64
	values      int64

	totals Totals
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		timeline: timeline{rng: rand.New(rand.NewPCG(seed, 0x5eed)), trace: trace},
		harms:    harms{impaired: map[engine.NodeID]harm{}, everImpaired: map[engine.NodeID]bool{}},
		tenures:  map[tenure]*process{},
	}
	w.net = network{world: w, cuts: map[route]int{}, lag: map[route]time.Duration{}, byteCost: map[route]time.Duration{}, loss: map[route]float64{}}
	w.net.narrowUntil, w.net.closingUntil = arrivals{}, arrivals{}
	return w
}

// failure unwinds a run.
type failure struct{ error }

func (w *world) failf(format string, args ...any) { panic(failure{fmt.Errorf(format, args...)}) }

// guard turns a failure, or a panic of the code under test, into an error.
func (w *world) guard(play func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		default:
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
		err = errors.Join(w.doomed, err)
	}()
	play()
	return nil
}

func (w *world) play() {
	w.logf("%+v %v", w.profile, w.faults)
	w.found()
	w.populate()
	w.startFollowers()
	w.broadcast.start()
	w.dispatch.start()
	if w.profile.configures {
		w.beginSettings()
		w.after(time.Microsecond, w.changeSettings)
	}
	if w.profile.uses[0] == shop {
		w.after(time.Microsecond, w.exportShops)
		if w.chance(0.25) {
			w.after(time.Microsecond, w.closeIDs)
		}
	}
	switch {
	case w.profile.scenes > 0:
		w.playScenes()
	case w.profile.chapters > 0:
		w.playSaga()
	case w.profile.raids > 0:
		w.playRaids()
	case w.profile.flips > 0:
		w.playFlips()
	case w.profile.tears > 0:
		w.playTears()
	default:
		w.storm()
	}
	w.heal()
	w.awaitHealth()
	w.broadcast.end()
	w.dispatch.end()
	w.settle()
	if w.shortage != nil {
		w.squeeze()
	}
	w.readAll()
	if w.chance(0.3) {
		w.logf("last power cut")
		for _, m := range w.machines {
			m.powerOff()
		}
		w.heal()
		w.awaitHealth()
		w.readAll()
	}
	if w.followed {
		w.checkFollowers()
	}
	w.checkHistories()
	w.checkScans()
}

// populate makes the clients and the keys, and gives most keys a value.
func (w *world) populate() {
	for range w.profile.clients {
		c := &client{world: w}
		if w.profile.skewedClients {
			c.skew = pick(w.rng, 0, w.profile.window/5, -w.profile.window, time.Hour, -time.Hour)
		}
		w.clients = append(w.clients, c)
	}
	for i := range w.profile.keys {
		k := w.newKey(fmt.Sprint("k", i))
		w.keys = append(w.keys, k)
		if c := pick(w.rng, w.clients...); w.chance(0.7) && c.connected() {
			c.send(c.newOperation(k, k.drawWrite(w)), false)
		}
	}
}

func (w *world) storm() {
	w.stormy = true
	for _, c := range w.clients {
		c.work()
	}
	w.after(w.about(w.profile.faultGap), w.breakThings)
	w.runFor(w.profile.length)
	w.stormy = false
}

func (w *world) running() []*process {
	running := make([]*process, 0, len(w.machines))
	for _, m := range w.machines {
		if m.process != nil {
			running = append(running, m.process)
		}
	}
	return running
}
