package suite

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	faults "github.com/regrid/regrid/internal/check/chaos/proxy"
	"github.com/regrid/regrid/internal/datagram"
)

// openDoors advertises addresses whose connections go through the scene's proxies, and whose datagrams go round them.
func (s *scene) openDoors(network *faults.Network) (addrs []string) {
	for i, p := range s.proxies {
		door, err := network.OpenDoor(s.host+":0", nil, p.Addr, s.nodes[i])
		must(s.T, err)
		s.Cleanup(door.Close)
		addrs = append(addrs, door.Addr())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advertised = addrs
	return addrs
}

// answersACall rules out the two sizes of probes, whose replies are as long as they are.
func answersACall(p faults.Packet) bool {
	return p.Reply && p.Size != datagram.MinSize && p.Size != datagram.MaxSize
}

func stormOfDatagrams(s *scene) {
	var network faults.Network
	var replies atomic.Int32
	network.ImposeOnPackets(func(p faults.Packet) []time.Duration {
		if answersACall(p) {
			replies.Add(1)
		}
		fates := [][]time.Duration{nil, {rand.N(100 * time.Millisecond)}, {0, rand.N(time.Second)}, {rand.N(3 * time.Second)}}
		if draw := rand.N(6 * len(fates)); draw < len(fates) {
			return fates[draw]
		}
		return faults.Pass
	})
	s.open(request{Addr: s.openDoors(&network)[0], Timeout: enough.Milliseconds(), Datagrams: true})
	adds := 0
	round := func() {
		s.want(s.send(s.add()), "ok")
		s.want(s.send(s.get()), "ok")
		adds++
	}
	s.eventually("a hundred datagrams are answered", func() bool {
		round()
		return replies.Load() >= 100
	})
	network.ImposeOnPackets(func(faults.Packet) []time.Duration { return nil })
	for range 10 {
		round()
	}
	s.wantValue(fmt.Sprint(adds))
}

// openByDatagram is open, for a client whose lone calls then travel so.
func (s *scene) openByDatagram(r request) *faults.Network {
	network := new(faults.Network)
	var answered atomic.Bool
	network.ImposeOnPackets(func(p faults.Packet) []time.Duration {
		if answersACall(p) {
			answered.Store(true)
		}
		return faults.Pass
	})
	r.Addr, r.Datagrams = s.openDoors(network)[0], true
	s.openAsGiven(r)
	s.eventually("a datagram is answered", func() bool {
		s.do(request{Op: "send", Commands: [][]string{s.get()}}) // It is no part of the history.
		return answered.Load()
	})
	return network
}

// slowDatagrams is slowNetwork, for a client that has been sending them.
func slowDatagrams(s *scene) {
	network := s.openByDatagram(request{Timeout: patience.Milliseconds()})
	network.ImposeOnPackets(func(faults.Packet) []time.Duration { return []time.Duration{time.Second} })
	for _, p := range s.proxies {
		p.Delay(2 * time.Second)
	}
	s.want(s.send(s.add()), "ok")
	s.want(s.send(s.add()), "ok")
	s.wantValue("2")
}
