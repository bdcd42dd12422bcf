//go:build linux

package chaos

import (
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/proxy"
	"github.com/regrid/regrid/internal/datagram"
)

// These faults hit the datagrams between clients and nodes, and leave TCP alone.

// lateCopy is the most by which a copy is late. It lies beyond the time for which a node takes a stamp.
const lateCopy = datagram.MaxAge * 3 / 2

// spoilPackets imposes a rule on the victims' datagrams.
func (f *fault) spoilPackets(rule proxy.PacketRule) (lift func()) {
	end := f.load.During(&f.load.Spoiled)
	liftRule := f.grid.network.ImposeOnPackets(func(p proxy.Packet) []time.Duration {
		if f.isVictim(p.Host) {
			return rule(p)
		}
		return proxy.Pass
	})
	return func() {
		liftRule()
		end()
	}
}

func (f *fault) holdOnPackets(rule proxy.PacketRule) error {
	defer f.spoilPackets(rule)()
	f.hold()
	return nil
}

// losing loses the packets for which lost is true.
func losing(lost func(proxy.Packet) bool) proxy.PacketRule {
	return func(p proxy.Packet) []time.Duration {
		if lost(p) {
			return nil
		}
		return proxy.Pass
	}
}

// copyLate lets each packet pass, and repeats it twice.
func copyLate(proxy.Packet) []time.Duration {
	return []time.Duration{0, rand.N(lateCopy / 4), rand.N(lateCopy)}
}

func (f *fault) loseDatagrams() error {
	share := f.rng.Float64() / 2
	return f.holdOnPackets(losing(func(proxy.Packet) bool { return rand.Float64() < share }))
}

// blockDatagrams stops requests, replies or both.
func (f *fault) blockDatagrams() error {
	ways := f.rng.IntN(3)
	requests, replies := ways != 0, ways != 1
	return f.holdOnPackets(losing(func(p proxy.Packet) bool { return p.Reply && replies || !p.Reply && requests }))
}

// blockLargeDatagrams is a tunnel that drops what it should fragment.
func (f *fault) blockLargeDatagrams() error {
	return f.holdOnPackets(losing(func(p proxy.Packet) bool { return p.Size > datagram.UsualSize }))
}

// shuffleDatagrams delays and copies each packet by itself, so that they overtake each other, and a client's second attempts.
func (f *fault) shuffleDatagrams() error {
	most := time.Millisecond << f.rng.IntN(8)
	return f.holdOnPackets(func(proxy.Packet) []time.Duration {
		return []time.Duration{rand.N(most), rand.N(most)}[:1+rand.N(2)]
	})
}

// delayDatagrams holds a few packets back until their senders have given them up.
func (f *fault) delayDatagrams() error {
	return f.holdOnPackets(func(proxy.Packet) []time.Duration {
		if rand.N(8) == 0 {
			return []time.Duration{rand.N(lateCopy)}
		}
		return proxy.Pass
	})
}

func (f *fault) copyDatagrams() error { return f.holdOnPackets(copyLate) }

// copyRefusedDatagrams has the victim refuse requests whose copies come when it could run them.
func (f *fault) copyRefusedDatagrams() error {
	defer f.spoilPackets(copyLate)()
	f.length += time.Second // in which it finds that it is cut off
	return f.split()
}

// copyAcrossRestart does the same, but the copies come to a new process, which remembers no request.
func (f *fault) copyAcrossRestart() error {
	defer f.spoilPackets(copyLate)()
	rejoin := f.grid.network.Impose(around(f.victims))
	f.sleep(time.Second + f.length/4)
	f.victims[0].Kill()
	rejoin()
	return f.startAll(f.victims)
}

// newTicketKeys may fail in a storm, which then goes on without it.
func (f *fault) newTicketKeys() error {
	if f.alone {
		return f.operate("configure", "--new-ticket-keys")
	}
	return f.grid.try(f.ctx, commandLimit, "configure", "--new-ticket-keys")
}
