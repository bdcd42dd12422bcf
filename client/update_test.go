package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// cell is a fake register that knows REG.GET and REG.SET with IFVER.
type cell struct {
	mu      sync.Mutex
	version int
	value   string
	// gate, if set, holds back each swap until it is closed.
	gate chan struct{}
}

func (c *cell) answer(r request) string {
	if r.args[0] == "REG.SET" && c.gate != nil {
		<-c.gate
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case r.args[0] == "REG.GET" && c.version == 0:
		return array(integer(0), "$-1")
	case r.args[0] == "REG.GET":
		return array(integer(c.version), bulk(c.value))
	case r.args[4] != strconv.Itoa(c.version):
		return integers(0, c.version)
	}
	c.version, c.value = c.version+1, r.args[2]
	return integers(1, c.version)
}

func (c *cell) set(value string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.version, c.value = c.version+1, value
}

func increment(current []byte) ([]byte, error) {
	n, _ := strconv.Atoi(string(current)) // absent counts as 0
	return strconv.AppendInt(current[:0], int64(n+1), 10), nil
}

func waiting(c *Client, key string) int {
	c.folders.mu.Lock()
	defer c.folders.mu.Unlock()
	if f := c.folders.working[key]; f != nil {
		return f.callers
	}
	return 0
}

func TestWaitingUpdatesShareASwapAndFailAlone(t *testing.T) {
	register := &cell{version: 1, value: "0", gate: make(chan struct{})}
	f := startFakes(t, 1, register.answer)
	c, refusal := f.dial(t, Config{}), errors.New("no")
	odd := []UpdateFunc{
		func(current []byte) ([]byte, error) { current[0] = 'x'; return nil, refusal },
		func([]byte) ([]byte, error) { return make([]byte, MaxValue+1), nil },
		func([]byte) ([]byte, error) { panic("mine") },
	}
	results := make([]any, 100+len(odd))
	var group sync.WaitGroup
	for i := range results {
		group.Go(func() {
			defer func() {
				if p := recover(); p != nil {
					results[i] = p
				}
			}()
			if i < len(odd) {
				_, results[i] = c.Update(t.Context(), "k", odd[i])
			} else {
				value, _ := c.Update(t.Context(), "k", increment)
				results[i] = string(value.Data)
			}
		})
		if i == len(odd) { // the odd ones may be over already, so make the count certain
			eventually(t, "a swap arrives", func() bool { return f.count("REG.SET") == 1 })
		}
	}
	eventually(t, "all wait", func() bool { return waiting(c, "k") >= 100 })
	close(register.gate)
	group.Wait()

	distinct := map[any]bool{}
	for _, result := range results[len(odd):] {
		distinct[result] = true
	}
	if swaps := f.count("REG.SET"); len(distinct) != 100 || !distinct["100"] || swaps > 3 {
		t.Errorf("%d distinct results from %d swaps", len(distinct), swaps)
	}
	if !errors.Is(results[0].(error), refusal) || !errors.Is(results[1].(error), ErrInvalid) || results[2] != "mine" {
		t.Errorf("the odd ones got %v", results[:len(odd)])
	}
}

func TestUpdateReadsOnlyWhenItMust(t *testing.T) {
	register := &cell{version: 1, value: "0"}
	f := startFakes(t, 1, register.answer)
	c := f.dial(t, Config{})
	for range 10 {
		_, err := c.Update(t.Context(), "k", increment)
		must(t, err)
	}
	if reads := f.count("REG.GET"); reads != 1 {
		t.Errorf("%d reads", reads)
	}
	register.set("500")
	if value, err := c.Update(t.Context(), "k", increment); err != nil || string(value.Data) != "501" {
		t.Errorf("after another's write: %q, %v", value.Data, err)
	}
}

func TestRefusalIsNeverBasedOnARememberedValue(t *testing.T) {
	register := &cell{version: 1, value: "0"}
	c := startFakes(t, 1, register.answer).dial(t, Config{})
	takeFirst := func(current []byte) ([]byte, error) {
		if string(current) != "0" {
			return nil, errors.New("sold out")
		}
		return []byte("1"), nil
	}
	_, err := c.Update(t.Context(), "k", takeFirst)
	must(t, err)
	register.set("0")
	_, err = c.Update(t.Context(), "k", takeFirst)
	must(t, err)
	if _, err = c.Update(t.Context(), "k", takeFirst); !errors.Is(err, ErrNotApplied) {
		t.Errorf("got %v", err)
	}
}

func TestCancelledUpdateSaysWhetherItWasSent(t *testing.T) {
	register := &cell{version: 1, value: "0", gate: make(chan struct{})}
	f := startFakes(t, 1, register.answer)
	c := f.dial(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	sent, queued := make(chan error), make(chan error)
	go func() { _, err := c.Update(ctx, "k", increment); sent <- err }()
	eventually(t, "the swap arrives", func() bool { return f.count("REG.SET") == 1 })
	patient := make(chan Value)
	go func() { value, _ := c.Update(t.Context(), "k", increment); patient <- value }()
	go func() { _, err := c.Update(ctx, "k", increment); queued <- err }()
	eventually(t, "all wait", func() bool { return waiting(c, "k") == 3 })
	cancel()
	if a, b := <-sent, <-queued; !errors.Is(a, ErrUnknown) || !errors.Is(b, ErrNotApplied) {
		t.Errorf("sent: %v; queued: %v", a, b)
	}
	close(register.gate)
	if value := <-patient; string(value.Data) != "2" {
		t.Errorf("the last one made %q", value.Data)
	}
}

func TestRememberedValuesAreBounded(t *testing.T) {
	var fs folders
	for i := range 100 {
		f := fs.wake(nil, strconv.Itoa(i))
		f.state.Data = make([]byte, MaxValue)
		fs.rest(f)
	}
	if len(fs.resting) == 0 || len(fs.resting)*MaxValue > restingBytes {
		t.Errorf("%d values are kept", len(fs.resting))
	}
}

func TestUpdateKeepsNoSliceOfACallerThatHasLeft(t *testing.T) {
	register := &cell{version: 1, value: "0", gate: make(chan struct{})}
	f := startFakes(t, 1, register.answer)
	c, buffer := f.dial(t, Config{}), []byte("1")
	ctx, cancel := context.WithCancel(t.Context())
	left, patient := make(chan error), make(chan Value)
	go func() {
		_, err := c.Update(ctx, "k", func([]byte) ([]byte, error) { return buffer, nil })
		left <- err
	}()
	eventually(t, "the swap arrives", func() bool { return f.count("REG.SET") == 1 })
	go func() { value, _ := c.Update(t.Context(), "k", increment); patient <- value }()
	eventually(t, "both wait", func() bool { return waiting(c, "k") == 2 })
	cancel()
	if err := <-left; !errors.Is(err, ErrUnknown) {
		t.Errorf("the one that left got %v", err)
	}
	buffer[0] = '7'
	close(register.gate)
	if value := <-patient; string(value.Data) != "2" {
		t.Errorf("one more than 1 is %q", value.Data)
	}
}

func TestValueMadeAfterADeleteInOneSwapHasNoExpiry(t *testing.T) {
	for _, made := range []string{"other", "1"} { // The second has the bytes that were deleted.
		register := &cell{version: 1, value: "0", gate: make(chan struct{})}
		f := startFakes(t, 1, register.answer)
		c := f.dial(t, Config{})
		var group sync.WaitGroup
		for i, next := range [][]byte{[]byte("1"), nil, []byte(made)} {
			group.Go(func() {
				if _, err := c.Update(t.Context(), "k", func([]byte) ([]byte, error) { return next, nil }); err != nil {
					t.Error(err)
				}
			})
			eventually(t, "it waits", func() bool { return f.count("REG.SET") == 1 && waiting(c, "k") == i+1 })
		}
		close(register.gate)
		group.Wait()
		sent := f.requests()
		if last := strings.Join(sent[len(sent)-1].args, " "); last != "REG.SET k "+made+" IFVER 2" || !slices.Contains(sent[1].args, "KEEPTTL") {
			t.Errorf("sent %v", sent)
		}
	}
}

// The one that gives up shares its swap with one that stays.
func TestUpdateInDoubtHasTheOnlyIDThatCanApplyIt(t *testing.T) {
	for repeat, want := range map[string]string{integers(1, 3): "3", "-NOTAPPLIED closed": "2"} {
		first, second := make(chan struct{}), make(chan struct{})
		answers := inTurn(array(integer(1), bulk("0")), integers(1, 2), "-UNKNOWN x", repeat, array(integer(2), bulk("1")), integers(1, 3))
		f := startFakes(t, 1, func(r request) string {
			if gate := map[string]chan struct{}{"1": first, "3": second}[r.args[min(2, len(r.args)-1)]]; gate != nil {
				<-gate
			}
			return answers(r)
		})
		c := f.dial(t, Config{})
		ctx, cancel := context.WithCancel(t.Context())
		left, stayed := make(chan error), make(chan Value, 2)
		go func() { _, _ = c.Update(t.Context(), "k", increment) }()
		eventually(t, "the first swap arrives", func() bool { return f.count("REG.SET") == 1 })
		go func() { _, err := c.Update(ctx, "k", increment); left <- err }()
		eventually(t, "two wait", func() bool { return waiting(c, "k") == 2 })
		go func() { value, _ := c.Update(t.Context(), "k", increment); stayed <- value }()
		eventually(t, "three wait", func() bool { return waiting(c, "k") == 3 })
		close(first)
		eventually(t, "the second swap arrives", func() bool { return f.count("REG.SET") == 2 })
		cancel()
		err := <-left
		close(second)
		if value := <-stayed; string(value.Data) != want {
			t.Errorf("after %q the other made %q", repeat, value.Data)
		}
		if !errors.Is(err, ErrUnknown) || !errors.Is(err, context.Canceled) || idOf(err) == "" {
			t.Fatalf("got %#v", err)
		}
		for _, r := range f.requests() {
			if has := slices.Contains(r.args, "3"); has != (strings.Replace(r.id, "@", ":", 1) == strings.Replace(idOf(err), "@", ":", 1)) {
				t.Errorf("the error names %s, and %v was sent", idOf(err), r)
			}
		}
	}
}

func TestUpdateThatRunsOutOfTimeHasAnID(t *testing.T) {
	f := startFakes(t, 1, inTurn(array(integer(1), bulk("0")), "-UNKNOWN x"))
	_, err := f.dial(t, Config{RetryFor: 50 * time.Millisecond}).Update(t.Context(), "k", increment)
	if !errors.Is(err, ErrUnknown) || idOf(err) == "" || laneOf(idOf(err)) != laneOf(f.requests()[1].id) {
		t.Errorf("got %#v", err)
	}
}

// Each adds a letter, or takes it away again.
func TestOnlyTheLastValueOfASwapHasItsVersion(t *testing.T) {
	for _, register := range []*cell{{}, {version: 1, value: "a"}} {
		for _, changes := range []string{"+++", "+-", "++="} {
			register, gate := &cell{version: register.version, value: register.value}, make(chan struct{})
			f := startFakes(t, 1, func(r request) string { <-gate; return register.answer(r) })
			c, results := f.dial(t, Config{}), make([]Value, len(changes)+1)
			var group sync.WaitGroup
			for i, change := range "=" + changes {
				group.Go(func() {
					results[i], _ = c.Update(t.Context(), "k", func(now []byte) ([]byte, error) {
						return map[rune][]byte{'=': now, '+': append(slices.Clip(now), 'a'), '-': now[:max(len(now)-1, 0)]}[change], nil
					})
				})
				eventually(t, "it waits", func() bool { return f.count("REG.GET") == 1 && waiting(c, "k") == i+1 })
			}
			close(gate)
			group.Wait()
			if last := results[len(changes)]; last.Version != uint64(register.version) {
				t.Errorf("%s: the last has version %d of %d", changes, last.Version, register.version)
			}
			for _, got := range results {
				if got.Version == uint64(register.version) && string(got.Data) != register.value || got.Exists() && got.Version == 0 {
					t.Errorf("%s: %q has version %d, and the register is %q at %d", changes, got.Data, got.Version, register.value, register.version)
				}
			}
		}
	}
}
