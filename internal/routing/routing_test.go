package routing

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

func sample() *Table {
	return &Table{
		Nodes: []Node{{"h:0", "a"}, {"h:1", "b"}, {"h:2", "a"}, {"h:3", "c"}},
		Runs:  []Run{{0, 9, []int{0, 1, 2, 3}}, {10, 16383, []int{3}}},
	}
}

func parse(t *testing.T, encoded []byte) (*Table, error) {
	reply, _, err := new(resp.Decoder).Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return Parse(reply)
}

func TestTableSurvivesTheWire(t *testing.T) {
	sent, changed := sample(), sample()
	if got, err := parse(t, sent.Encode()); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %v, %v", got, err)
	}
	changed.Runs[1].Nodes[0] = 2
	changed.Encode()
	if changed.Tag == sent.Tag {
		t.Error("another owner kept the tag")
	}
}

func TestBadTableIsAnError(t *testing.T) {
	for _, last := range []Run{{Last: 16384, Nodes: []int{0}}, {Last: 16382, Nodes: []int{0}}, {Last: 8, Nodes: []int{0}},
		{Last: 16383}, {Last: 16383, Nodes: []int{4}}, {Last: 16383, Nodes: []int{0, -1}}} {
		table := sample()
		table.Runs[1] = last
		if _, err := parse(t, table.Encode()); err == nil {
			t.Errorf("accepted %v", last)
		}
	}
	for _, text := range []string{":1\r\n", "*0\r\n", "*3\r\n*1\r\n*0\r\n*0\r\n:1\r\n", "*3\r\n*0\r\n*0\r\n:1\r\n"} {
		if _, err := parse(t, []byte(text)); err == nil {
			t.Errorf("accepted %q", text)
		}
	}
}

func TestChoicesFollowTheSuccessionAndLeaveTheOwnersZoneForLast(t *testing.T) {
	for _, c := range []struct{ nodes, want []int }{
		{[]int{0, 1, 2, 3}, []int{0, 1, 3, 2}},
		{[]int{0, 3, 2, 1}, []int{0, 3, 1, 2}},
		{[]int{1, 2, 0, 3}, []int{1, 2, 0, 3}},
	} {
		if got := slices.Collect(sample().Choices(Run{Nodes: c.nodes})); !slices.Equal(got, c.want) {
			t.Errorf("members %v: got %v, want %v", c.nodes, got, c.want)
		}
	}
}

func TestBudgetFollowsSuccesses(t *testing.T) {
	var b Budget
	allowed := func(now time.Duration) (n int) {
		for b.Spend(now) {
			n++
		}
		return n
	}
	b.Earn() // A full budget saves nothing up.
	first, idle, probe := allowed(0), allowed(retryGap-1), allowed(time.Hour)
	b.Earn()
	b.Earn()
	if got := []int{first, idle, probe, allowed(time.Hour)}; !slices.Equal(got, []int{maxRetries + 1, 0, 1, 2}) {
		t.Errorf("allowed %v", got)
	}
}

func TestPatienceLearnsAndForgets(t *testing.T) {
	const ms, least = time.Millisecond, 200 * time.Millisecond
	var p Patience
	for _, step := range []struct{ gap, now, want time.Duration }{
		{90 * ms, 0, least},
		{300 * ms, 1000 * ms, 600 * ms},
		{ms, 3999 * ms, 600 * ms},
		{ms, 4000 * ms, least},
		{time.Minute, 5000 * ms, LongestPatience},
	} {
		p.Heard(step.gap, step.now)
		if p.Limit(least, step.now) != step.want {
			t.Errorf("%+v: got %v", step, p.Limit(least, step.now))
		}
	}
	if got := p.Limit(least, time.Hour); got != least {
		t.Errorf("after an idle hour: %v", got)
	}
}

func TestHedgesAreATenthOfSuccesses(t *testing.T) {
	var b Budget
	hedges := 0
	for range 10_000 {
		for b.SpendHedge(0) {
			hedges++
		}
		b.Earn()
	}
	if hedges < 1000 || hedges > 1000+maxHedges+1 || !b.Spend(0) {
		t.Errorf("%d hedges, or they used up the retries", hedges)
	}
}

func TestSavedHedgesFollowTheRate(t *testing.T) {
	const successes = 1_000_000
	for span, want := range map[time.Duration]int{9 * time.Second: 10_000, 99_999 * time.Second: 1} {
		var b Budget
		for range successes {
			b.Earn()
		}
		hedges := 0
		for b.SpendHedge(span) {
			hedges++
		}
		if hedges != want+maxHedges+1 {
			t.Errorf("successes over %v allowed %d hedges", span, hedges)
		}
	}
}

// Calls queue for tens of milliseconds at an overloaded node, which is then often silent for as long.
func TestPatienceFollowsTheMeanWaitButNotAHiccup(t *testing.T) {
	const ms = time.Millisecond
	var p Patience
	now := time.Hour
	replies := func(wait, lasting time.Duration) time.Duration {
		for end := now + lasting; now < end; now += ms / 10 {
			p.Waited(wait, now)
		}
		return p.Limit(Silence, now)
	}
	usual, hiccup, busy, after := replies(3*ms, time.Second), replies(25*ms, 25*ms), replies(50*ms, time.Second), replies(3*ms, 2*time.Second)
	if usual != Silence || hiccup != Silence || busy < 150*ms || busy > 200*ms || after != Silence {
		t.Errorf("%v as a rule, %v after a hiccup, %v when busy, and %v after that", usual, hiccup, busy, after)
	}
	replies(time.Second, time.Second)
	if got := p.Limit(Silence, now+gapMemory); got != Silence {
		t.Errorf("after an idle time: %v", got)
	}
}

func TestOnlyAnOwnerThatIsBehindTheOthersIsGoneRound(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		waits  []time.Duration
		size   int
		behind []bool
	}{
		"one is slow":           {[]time.Duration{2 * ms, 2 * ms, 9 * ms}, 9, []bool{false, false, true}},
		"all are slow":          {[]time.Duration{90 * ms, 95 * ms, 100 * ms}, 9, []bool{false, false, false}},
		"a detour costs more":   {[]time.Duration{ms / 10, ms / 10, ms / 2}, 9, []bool{false, false, false}},
		"there is only one key": {[]time.Duration{50 * ms}, 9, []bool{false}},
		"its replies are large": {[]time.Duration{2 * ms, 2 * ms, 9 * ms}, 256 << 10, []bool{false, false, false}},
	} {
		var median Median
		owners := make([]Detour, len(c.waits))
		for range 1000 {
			for i, wait := range c.waits {
				owners[i].Observe(wait, c.size, &median)
			}
		}
		for i, want := range c.behind {
			taken := 0
			for range 1000 {
				if owners[i].taken() {
					taken++
				}
			}
			// At most half go round, so the rest still show how the owner does.
			if owners[i].behind() != want || taken > 0 != want || taken > 700 {
				t.Errorf("%s: %d of 1000 calls went round owner %d", name, taken, i)
			}
		}
	}
}

func TestRecoveryFollowsCallsAndPromptReplies(t *testing.T) {
	const size = 320
	var b Budget
	allowed := func(now time.Duration) (n int) {
		for b.Recovery.Spend(size, now) {
			n++
		}
		return n
	}
	first := allowed(0)
	b.EarnFor(40)
	earned := allowed(0)
	b.Recovery.Charge(1<<20, 0)
	soon, later := allowed(time.Second), allowed(2*time.Second+time.Millisecond)
	b.Recovery.Passed(size)
	if got := []int{first, earned, soon, later, allowed(0), allowed(time.Hour)}; !slices.Equal(got, []int{7, 10, 0, 1, 2, 1}) {
		t.Errorf("allowed %v", got)
	}
}

func TestHandshakesAreSavedUpOrFarApart(t *testing.T) {
	const size = 12 * RecoveryFloor
	var b Budget
	var at []time.Duration
	for now := time.Duration(0); now < 30*time.Second; now += time.Second {
		if now == 27*time.Second {
			b.EarnFor(1000)
		}
		if b.Recovery.SpendWhole(size, now) {
			at = append(at, now/time.Second)
		}
	}
	if !slices.Equal(at, []time.Duration{0, 12, 24, 27, 28, 29}) {
		t.Errorf("they went at %v", at)
	}
}

func TestRoomGivesTheTurnBackAndAFrozenNodeLeavesItFree(t *testing.T) {
	const size, now = 12 * RecoveryFloor, time.Second
	var r Recovery
	got := []bool{r.SpendAgain(size, now), r.SpendAgain(size, now), r.SpendWhole(size, now), r.SpendWhole(size, now)}
	r.NoteRoom()
	got = append(got, r.SpendWhole(size, now), r.SpendWhole(size, now), r.SpendAgain(size, now))
	if !slices.Equal(got, []bool{true, false, true, false, true, false, false}) {
		t.Errorf("allowed %v", got)
	}
}

func TestAWaitIsPromptBesideTheFastest(t *testing.T) {
	const trip = 100 * time.Millisecond
	var p Patience
	first := p.IsPrompt(trip, Silence)
	p.Waited(trip, time.Second)
	p.Waited(10*trip, 2*time.Second)
	if got := []bool{first, p.IsPrompt(2*trip, Silence), p.IsPrompt(3*trip, Silence)}; !slices.Equal(got, []bool{false, true, false}) {
		t.Errorf("got %v", got)
	}
}
