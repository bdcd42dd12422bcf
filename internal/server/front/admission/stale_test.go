//go:build !race

package admission

import (
	"slices"
	"testing"
	"time"
)

// readPile has a connection's commands judged, which have been read together.
func readPile(w *Worker, c *Conn, now time.Duration, commands int, input Input) (verdicts []Verdict, yields bool) {
	const size = 100
	w.Begin(c, now, input)
	w.Read(commands * size)
	for behind := commands - 1; behind >= 0; behind-- {
		verdicts = append(verdicts, w.Admit(Command{Size: size, Retried: true, Following: behind * size}))
	}
	return verdicts, w.End(0, c)
}

func TestAFloodThatIsReadSeldomHasItsFreshCommandsRun(t *testing.T) {
	m := newModel(capacity)
	w, flood, light := &m.workers[0], new(Conn), new(Conn)
	m.gate.guest.overloaded.Store(true)
	m.gate.guest.heavyFrom.Store(10 * Overhead)
	sheds := func(shed, run int) []Verdict {
		return append(slices.Repeat([]Verdict{Shed}, shed), slices.Repeat([]Verdict{Run}, run)...)
	}
	for i, step := range []struct {
		conn   *Conn
		input  Input
		want   []Verdict
		yields bool
	}{
		{flood, Input{Unread: 10 * patience}, sheds(19, 3), false},
		{flood, Input{}, sheds(0, 20), true},
		{flood, Input{Unread: 10 * patience, LastUnread: 2 * patience}, sheds(19, 1), false},
		{flood, Input{}, nil, false}, // a visit for its replies
		{flood, Input{Unread: maxWait}, sheds(0, 20), true},
		{flood, Input{Unread: 2 * maxWait, LastUnread: maxWait}, sheds(19, 1), true},
		{light, Input{Unread: 10 * patience}, sheds(0, 3), false},
	} {
		if got, yields := readPile(w, step.conn, time.Second, len(step.want), step.input); !slices.Equal(got, step.want) || yields != step.yields {
			t.Errorf("step %d: the verdicts are %v, and it yields: %v", i, got, yields)
		}
	}
}

func TestEqualConnectionsBearABacklogAlike(t *testing.T) {
	m, light := warmModel()
	equal := m.add(crowd{conns: 5000, rate: capacity * 9 / 10})
	m.run(time.Second)
	m.ownQueue = true
	m.stall(200 * time.Millisecond)
	m.run(500 * time.Millisecond)
	ahead := func(cr *crowd) (percent int) {
		for _, c := range cr.clients {
			w := Worker{gate: m.gate}
			if w.Begin(&c.Conn, m.now, Input{}); !w.End(0, c) {
				percent += 100
			}
		}
		return percent / cr.conns
	}
	if equal, light := ahead(equal), ahead(light); equal > 2 || light < 90 {
		t.Errorf("%d%% of the equal connections are read first, and %d%% of the light ones", equal, light)
	}
}
