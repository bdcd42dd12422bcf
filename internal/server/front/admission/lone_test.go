//go:build !race

package admission

import (
	"fmt"
	"testing"
	"time"
)

func (s *swarm) String() string {
	return fmt.Sprintf("%d served with a p99 of %v, %d unsent, %d refused, %d dropped and %d repeats",
		len(s.served), s.served.p99(), s.unsent, s.refused, s.dropped, s.repeats)
}

func (s *swarm) spared(longest time.Duration) bool {
	return len(s.served) > 0 && s.unsent+s.refused+s.dropped == 0 && s.served.p99() <= longest
}

// warmSwarms has a user at three tenths of the capacity, and a light one, who have been served for a second.
func warmSwarms(busy swarm) (m *model, main, light *swarm) {
	m = newModel(capacity)
	busy.name, busy.rate = "busy", capacity*3/10
	main, light = m.addSwarm(busy), m.addSwarm(swarm{name: "light", clients: 200, rate: 2000})
	m.run(time.Second)
	return m, main, light
}

func TestAFloodOfLoneCallsIsHeldBackByItsSenders(t *testing.T) {
	for clients, rate := range map[int]int{10: 4 * capacity, 15_000: 4 * capacity, 60_000: capacity * 3 / 2} {
		m, flood, light := warmSwarms(swarm{clients: clients, hasty: true})
		flood.rate = rate
		if m.run(2 * time.Second); len(flood.served) < 2*capacity*85/100 || !light.spared(prompt) {
			t.Errorf("at the start of %d a second from %d: %v; the other user: %v", rate, clients, flood, light)
		}
		for range 22 { // That is longer than a refusalSpell.
			const half = capacity / 2
			m.run(time.Second / 2)
			if len(flood.served) < half*90/100 || flood.served.p99() > prompt || flood.refused+flood.dropped > half/10 || !light.spared(prompt/2) {
				t.Errorf("%d a second from %d, at %v: %v; the other user: %v", rate, clients, m.now, flood, light)
			}
		}
		flood.rate = capacity * 3 / 10
		m.run(hintLasts + 2*prompt)
		if m.run(time.Second); !flood.spared(m.path+tick) || m.gate.InFlight() > capacity/100*Overhead {
			t.Errorf("after %d a second from %d: %v", rate, clients, flood)
		}
	}
}

func TestTheWindowStaysSmallWhileCallsAreHeldBack(t *testing.T) {
	m, flood, light := warmSwarms(swarm{clients: 15_000})
	flood.rate = 4 * capacity
	m.run(2 * time.Second)
	m.rate *= 2 // The hints lag behind that, so for a while nothing waits.
	m.run(400 * time.Millisecond)
	if !m.gate.Crowded() || !light.spared(prompt/2) {
		t.Errorf("%v; the other user: %v; %+v", flood, light, m.gate.pacer)
	}
}

func TestTheLightClientsOfAFloodingUserHoldNothingBack(t *testing.T) {
	m, flood, _ := warmSwarms(swarm{clients: 40})
	light := m.addSwarm(swarm{name: flood.name, clients: 50, rate: 1000})
	flood.rate = 4 * capacity
	m.run(2 * time.Second)
	if m.run(time.Second); flood.unsent == 0 || !light.spared(prompt) {
		t.Errorf("%v; its light clients: %v", flood, light)
	}
}

func TestSendersThatIgnoreHintsGetFewRefusals(t *testing.T) {
	m, flood, light := warmSwarms(swarm{clients: 1000, deaf: true})
	flood.rate = 10 * capacity
	m.run(time.Second)
	if m.run(time.Second); len(flood.served) < capacity*70/100 || flood.refused == 0 || !light.spared(prompt/2) {
		t.Errorf("%v; the other user: %v", flood, light)
	}
}

func TestTwoFloodsShareANode(t *testing.T) {
	m, first, light := warmSwarms(swarm{clients: 5000})
	first.rate = capacity
	second := m.addSwarm(swarm{name: "second", clients: 5000, rate: 5 * capacity})
	m.run(2 * time.Second)
	if m.run(time.Second); min(len(first.served), len(second.served)) < capacity*40/100 || !light.spared(prompt/2) {
		t.Errorf("%v; %v; the light user: %v", first, second, light)
	}
}

func TestLoneCallsPassAFloodOfConnections(t *testing.T) {
	for _, user := range []string{"busy", "other"} {
		m, lone, _ := warmSwarms(swarm{clients: 5000})
		lone.rate = capacity / 20
		flood := m.add(crowd{user: user, conns: 100, rate: 4 * capacity})
		if m.run(2 * time.Second); !lone.spared(prompt) || len(flood.served) < capacity {
			t.Errorf("beside a flood of the user %s: %v; the flood: %v", user, lone, flood)
		}
	}
}

func TestABacklogOfLoneCallsIsNeitherRefusedNorFedByRepeats(t *testing.T) {
	for _, stall := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond} {
		m, load, light := warmSwarms(swarm{clients: 60_000, hasty: true})
		load.rate = capacity * 8 / 10
		m.run(time.Second)
		m.stall(stall)
		// With a fifth to spare, the backlog itself takes about four times as long to work off.
		if m.run(6 * stall); !load.spared(stall+prompt) || !light.spared(stall+prompt) {
			t.Errorf("after %v: %v; the other user: %v", stall, load, light)
		}
		if m.run(prompt); !load.spared(firstRepeat) {
			t.Errorf("well after %v: %v", stall, load)
		}
	}
}

func TestAClosedLoopOfLoneCallsIsNotRefused(t *testing.T) {
	m, _, light := warmSwarms(swarm{clients: 1})
	m.swarms[0].rate = 0
	loop := m.addSwarm(swarm{name: "loop", clients: capacity * 3 / 10, closed: true})
	if m.run(3 * time.Second); len(loop.served) < 3*capacity*95/100 || !loop.spared(maxWait) || !light.spared(prompt) {
		t.Errorf("%v; the other user: %v", loop, light)
	}
}

func TestLoneCallsWaitWithinTheLimitsOfTimeAndMemory(t *testing.T) {
	m, load, light := warmSwarms(swarm{clients: 1000})
	m.stall(2 * time.Second)
	if held := m.gate.lone.bytes.Load() / Overhead; load.refused == 0 || load.unsent+load.dropped > 0 || held > int64(load.rate/2) {
		t.Errorf("in a stall %d wait: %v", held, load)
	}
	const limit = 4000 * Overhead
	m.run(2 * time.Second)
	m.gate.SetLimit(limit)
	load.rate = 4 * capacity
	for range 100 {
		if m.run(Interval); m.gate.InFlight() > limit+2*reportBytes {
			t.Fatalf("%d bytes are in flight", m.gate.InFlight())
		}
	}
	if m.run(time.Second); load.unsent == 0 || !light.spared(prompt) {
		t.Errorf("with little memory: %v; the other user: %v", load, light)
	}
}

// A survivor is slowed by its takeovers just as the calls of the silent nodes come to it.
func TestAFailoverIsNotTakenForAFlood(t *testing.T) {
	for _, slowFor := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond} {
		m, load, light := warmSwarms(swarm{clients: 60_000, hasty: true})
		load.rate = capacity / 2
		m.run(time.Second)
		load.rate, m.rate = capacity*85/100, capacity/4
		if m.run(slowFor); load.unsent+load.refused+load.dropped > 0 {
			t.Errorf("while slow for %v: %v", slowFor, load)
		}
		m.rate = capacity
		if m.run(2 * time.Second); !load.spared(slowFor+prompt) || !light.spared(slowFor+prompt) {
			t.Errorf("after %v: %v; the other user: %v", slowFor, load, light)
		}
	}
}

func TestAFloodOverARateIsHeldBackByItsSenders(t *testing.T) {
	const rate = capacity / 5
	m, flood, light := warmSwarms(swarm{clients: 8000})
	m.gate.User(flood.name, rate, m.now)
	flood.rate = capacity * 12 / 10
	m.run(3 * time.Second)
	if m.run(time.Second); len(flood.served) < rate*95/100 || flood.refused == 0 || flood.refused > rate/2 || !light.spared(prompt/2) {
		t.Errorf("%v; the other user: %v", flood, light)
	}
	if flood.user.HeldBackForLoad(255) != 0 {
		t.Error("the node counts as overloaded")
	}
	flood.rate = rate / 2
	m.run(hintLasts + 2*prompt)
	if m.run(time.Second); !flood.spared(prompt) {
		t.Errorf("within its rate: %v", flood)
	}
}

func TestCallsOverARateDoNotKeepANodeCrowded(t *testing.T) {
	m, flood, _ := warmSwarms(swarm{clients: 8000})
	m.gate.User(flood.name, capacity/5, m.now)
	flood.rate = capacity * 12 / 10
	m.run(time.Second)
	m.stall(time.Second)
	if m.run(5 * time.Second); m.gate.Crowded() {
		t.Errorf("it is still crowded: %v", flood)
	}
}

func TestFalseNotesDoNotKeepANodeCrowded(t *testing.T) {
	m, flood, _ := warmSwarms(swarm{clients: 8000})
	flood.rate = 4 * capacity
	m.run(2 * time.Second)
	flood.rate = 0
	for end := m.now + 15*time.Second; m.now < end; m.run(time.Millisecond) {
		m.arrive(&loneCall{swarm: flood, sent: m.now}, 255)
	}
	if m.gate.Crowded() {
		t.Errorf("it is still crowded: %+v", flood.user.lone.throttle)
	}
}
