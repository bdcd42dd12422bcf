//go:build linux

package chaos

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/check/chaos/proxy"
)

func (f *fault) isVictim(host proxy.Host) bool { return slices.Contains(f.victims, host.(*member)) }

// around cuts all traffic between a group and the rest.
func around(group []*member) proxy.Rule {
	return func(from, to proxy.Host) proxy.Effect {
		return proxy.Effect{Cut: slices.Contains(group, from.(*member)) != slices.Contains(group, to.(*member))}
	}
}

// others returns the members that are not victims, in random order.
func (f *fault) others() []*member {
	return slices.DeleteFunc(shuffled(f.rng, f.members), func(m *member) bool { return f.isVictim(m) })
}

// bothWays is for a rule that cuts the victims off altogether, and neitherWay for one
// under which they may still complete a round.
var bothWays, neitherWay = load.Ways{Mute: true, Deaf: true}, load.Ways{}

// impose holds a rule for the length of the fault. If it cuts the victims off in
// any way, any result from them is a breach. Half of the time the
// connections do not survive, and what was held back is lost instead of late.
func (f *fault) impose(rule proxy.Rule, cut load.Ways) error {
	defer f.grid.network.Impose(rule)()
	if f.rng.IntN(2) == 0 {
		defer f.grid.network.Reset(rule)
	}
	if cut != neitherWay {
		for _, m := range f.victims {
			defer f.load.Cut(m.endpoint, cut)()
		}
	}
	f.hold()
	return nil
}

func (f *fault) split() error {
	if len(f.victims) == 1 {
		return f.impose(around(f.victims), bothWays)
	}
	// Nothing of theirs reaches the majority, but one may hear an answer that another had ready.
	return f.impose(around(f.victims), load.Ways{Mute: true, Shared: true})
}

func (f *fault) shatter() error {
	return f.impose(func(from, to proxy.Host) proxy.Effect { return proxy.Effect{Cut: from != to} }, bothWays)
}

func (f *fault) mute() error {
	return f.impose(func(from, _ proxy.Host) proxy.Effect { return proxy.Effect{Cut: f.isVictim(from)} }, load.Ways{Mute: true})
}

func (f *fault) deafen() error {
	return f.impose(func(_, to proxy.Host) proxy.Effect { return proxy.Effect{Cut: f.isVictim(to)} }, load.Ways{Deaf: true})
}

// partial leaves the victim within reach of some nodes only.
func (f *fault) partial() error {
	others := f.others()
	far := others[:1+f.rng.IntN(len(others)-1)]
	isFar := func(host proxy.Host) bool { return slices.Contains(far, host.(*member)) }
	for _, m := range far {
		defer f.load.During(&m.endpoint.Faulty)()
	}
	return f.impose(func(from, to proxy.Host) proxy.Effect {
		return proxy.Effect{Cut: (f.isVictim(from) && isFar(to)) || (isFar(from) && f.isVictim(to))}
	}, neitherWay)
}

// unawareOwner pauses the victim until its slots are taken over, and keeps it from hearing of that from some of the new owners.
// It still reaches a majority, which must tell it.
func (f *fault) unawareOwner() error {
	victim, unheard := f.victims[0], f.others()[:f.tolerated()]
	for _, m := range unheard {
		defer f.load.During(&m.endpoint.Faulty)()
	}
	lift := func() {}
	err := f.load.Ambush(f.ctx, victim.endpoint, unheard[0].endpoint, func() func() {
		thaw := f.freeze(victim)
		lift = f.grid.network.Impose(func(from, to proxy.Host) proxy.Effect {
			return proxy.Effect{Cut: f.isVictim(to) && slices.Contains(unheard, from.(*member))}
		})
		return thaw
	})
	defer lift()
	if err != nil {
		f.logf("no reads were made as %s woke: %v", victim.Name, err)
	}
	f.hold()
	return nil
}

// flap cuts the victim off again and again, for times on both sides of the
// failure detector's.
func (f *fault) flap() error {
	const longest = int64(400 * time.Millisecond)
	for end := time.Now().Add(2 * f.length); time.Now().Before(end) && f.ctx.Err() == nil; {
		lift := f.grid.network.Impose(around(f.victims))
		f.sleep(time.Duration(f.rng.Int64N(longest)))
		lift()
		f.sleep(time.Duration(f.rng.Int64N(longest)))
	}
	return nil
}

// resetLinks breaks the victim's connections while all processes live on.
func (f *fault) resetLinks() error {
	for range 3 {
		f.grid.network.Reset(around(f.victims))
		f.sleep(f.length / 3)
	}
	return nil
}

func (f *fault) slowNode() error {
	return f.spoilLinks(proxy.Effect{Delay: time.Duration(f.rng.Int64N(int64(150 * time.Millisecond)))})
}

func (f *fault) losePackets() error { return f.spoilLinks(proxy.Effect{Loss: 0.02}) }

// narrowNode leaves each of the victim's links 2 Mbit/s.
func (f *fault) narrowNode() error { return f.spoilLinks(proxy.Effect{ByteTime: 4 * time.Microsecond}) }

func (f *fault) spoilLinks(effect proxy.Effect) error {
	return f.impose(func(from, to proxy.Host) proxy.Effect {
		if f.isVictim(from) != f.isVictim(to) {
			return effect
		}
		return proxy.Effect{}
	}, neitherWay)
}

// addedRoundTrip is what the delay fault adds between any two nodes.
const addedRoundTrip = 20 * time.Millisecond

func delayAll(_, _ proxy.Host) proxy.Effect { return proxy.Effect{Delay: addedRoundTrip / 2} }

func (f *fault) delay() error { return f.impose(delayAll, neitherWay) }
