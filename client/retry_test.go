package client

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/op"
)

var added = integers(1, 7, 42)

// story sums up attempts: each id is a letter in order of appearance, after ?
// for REG.RESOLVE, and TIME is t.
func story(requests []request) string {
	letters := map[string]string{}
	var told []string
	for _, r := range requests {
		mark := ""
		switch r.args[0] {
		case "REG.FLOOR":
			told = append(told, "t")
			continue
		case "REG.RESOLVE":
			mark, r.id = "?", r.args[2]
		}
		r.id = strings.Replace(r.id, ":", "@", 1) // one id in two spellings
		if letters[r.id] == "" {
			letters[r.id] = string(rune('A' + len(letters)))
		}
		told = append(told, mark+letters[r.id])
	}
	return strings.Join(told, " ")
}

func TestOutcomeOfAWrite(t *testing.T) {
	ahead, clock := "-"+op.IDAhead.Error(), integers(0, 0, 0, 1700000000000)
	fenced := "-" + lanes.Fenced + "1700000000000000"
	for name, test := range map[string]struct {
		answers []string
		story   string
		outcome error
	}{
		"answered":                     {[]string{added}, "A", nil},
		"connection breaks":            {[]string{hangUp, added}, "A A", nil},
		"unknown, then down":           {[]string{"-UNKNOWN x", "-CLUSTERDOWN x", added}, "A A A", nil},
		"masked, in doubt":             {[]string{hangUp, "-ERR CLUSTERDOWN x", "-ERR TRYAGAIN x", added}, "A A A ?A", nil},
		"overloaded":                   {[]string{"-TRYAGAIN x", added}, "A B", nil},
		"in doubt and overloaded: ran": {[]string{hangUp, "-TRYAGAIN x", added}, "A A ?A", nil},
		"in doubt and overloaded: not": {[]string{hangUp, "-TRYAGAIN x", "-NOTAPPLIED x", added}, "A A ?A B", nil},
		"own error":                    {[]string{"-WRONGTYPE x"}, "A", ErrNotApplied},
		"saved error":                  {[]string{hangUp, "-ERR not an integer"}, "A A ?A", ErrNotApplied},
		"denied":                       {[]string{"-NOPERM x"}, "A", ErrNotApplied},
		"denied in doubt":              {[]string{hangUp, "-NOPERM x"}, "A A", ErrUnknown},
		"no script in doubt":           {[]string{hangUp, "-NOSCRIPT x"}, "A A", ErrUnknown},
		"reply damaged on its way":     {[]string{"-" + op.ErrBadReply.Error(), added}, "A A", nil},
		"register damaged":             {[]string{"-" + op.Damaged.Error()}, "A", ErrNotApplied},
		"register damaged in doubt":    {[]string{hangUp, "-DAMAGED in other words"}, "A A", ErrUnknown},
		"out of memory in doubt":       {[]string{hangUp, "-OOM x"}, "A A", ErrUnknown},
		"unfamiliar":                   {[]string{"-NOVEL x"}, "A", ErrUnknown},
		"no prefix":                    {[]string{"-"}, "A", ErrUnknown},
		"expired in doubt":             {[]string{"-UNKNOWN x", "-IDEXPIRED x"}, "A A", ErrUnknown},
		"ahead in doubt":               {[]string{hangUp, ahead}, "A A", ErrUnknown},
		"clock ahead":                  {[]string{ahead, clock, added}, "A t B", nil},
		"clock ahead, in other words":  {[]string{"-ERR x (IDAHEAD)", clock, added}, "A t B", nil},
		"clock ahead, and a dead node": {[]string{ahead, hangUp, ahead, clock, added}, "A t A t B", nil},
		"clock ahead, and an outage":   {[]string{ahead, "-CLUSTERDOWN x", ahead, clock, added}, "A t A t B", nil},
		"clock behind":                 {[]string{"-IDEXPIRED x", clock, added}, "A t B", nil},
		"fenced":                       {[]string{fenced, fenced, added}, "A B C", nil},
		"fenced in doubt":              {[]string{hangUp, fenced, added}, "A A B", nil},
		"clock beyond help":            {[]string{ahead, clock, ahead}, "A t B", ErrNotApplied},
		"reply of the wrong shape":     {[]string{integers(1)}, "A", ErrUnknown},
		"not RESP":                     {[]string{"HTTP/1.1 400", added}, "A A", nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFakes(t, 2, inTurn(test.answers...))
			count, err := f.dial(t, Config{}).Add(t.Context(), "k", 1)
			if !errors.Is(err, test.outcome) || err == nil && count != (Count{Result{true, 7}, 42}) {
				t.Errorf("got %v, %v; want outcome %v", count, err, test.outcome)
			}
			if errors.Is(err, ErrUnknown) && idOf(err) == "" {
				t.Errorf("%v has no id", err)
			}
			if got := story(f.requests()); got != test.story {
				t.Errorf("attempts were %q, want %q", got, test.story)
			}
		})
	}
}

func laneOf(id string) string { return id[:strings.LastIndexAny(id, "@:")] }

func TestClockThatIsBehindCatchesUpWithAFence(t *testing.T) {
	fence := time.Now().Add(time.Minute).UnixMicro()
	f := startFakes(t, 1, func(r request) string {
		if id, _ := op.ParseID([]byte(r.id)); id.Time <= fence {
			return "-" + lanes.Fenced + strconv.FormatInt(fence, 10)
		}
		return added
	})
	c := f.dial(t, Config{})
	for _, key := range []string{"k", "other"} {
		_, err := c.Add(t.Context(), key, 1)
		must(t, err)
	}
	if sent := f.requests(); story(sent) != "A B C" || laneOf(sent[0].id) != laneOf(sent[2].id) {
		t.Errorf("attempts: %v", sent)
	}
}

func TestLastingRefusalDoesNotHideAnEarlierAttempt(t *testing.T) {
	for first, want := range map[string]error{"-CLUSTERDOWN x": ErrNotApplied, "-UNKNOWN x": ErrUnknown, hangUp: ErrUnknown} {
		f := startFakes(t, 2, inTurn(first, "-CLUSTERDOWN x"))
		_, err := f.dial(t, Config{RetryFor: 20 * time.Millisecond}).Add(t.Context(), "k", 1)
		if !errors.Is(err, want) || errors.Is(err, ErrUnknown) == errors.Is(err, ErrNotApplied) || !errors.Is(err, ErrUnavailable) {
			t.Errorf("after %q: %v, want %v", first, err, want)
		}
	}
}

func TestSilentNodeIsPassedOver(t *testing.T) {
	f := startFakes(t, 2, func(r request) string { return []string{freeze, added}[r.node] })
	c := f.dial(t, Config{Silence: 50 * time.Millisecond})
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
	requests := f.requests()
	for _, r := range requests {
		if r.id != requests[0].id {
			t.Fatalf("the id changed: %v", requests)
		}
	}
	if requests[len(requests)-1].node != 1 {
		t.Errorf("attempts: %v", requests)
	}
}

func TestSlowNodeIsAwaitedIfThereIsNoOther(t *testing.T) {
	f := startFakes(t, 1, func(request) string { time.Sleep(50 * time.Millisecond); return added })
	_, err := f.dial(t, Config{Silence: 8 * time.Millisecond}).Add(t.Context(), "k", 1)
	if err != nil || len(f.requests()) != 1 {
		t.Errorf("%v after %v", err, f.requests())
	}
}

// abandon makes a write whose context ends once the node has received it.
func abandon(t *testing.T, f *fakes, c *Client) *Error {
	ctx, cancel := context.WithCancel(t.Context())
	failed := make(chan error)
	go func() { _, err := c.Add(ctx, "k", 1); failed <- err }()
	eventually(t, "the write arrives", func() bool { return len(f.requests()) == 1 })
	cancel()
	err, _ := errors.AsType[*Error](<-failed)
	if err == nil || !errors.Is(err, ErrUnknown) || !errors.Is(err, context.Canceled) || err.ID != strings.Replace(f.requests()[0].id, "@", ":", 1) {
		t.Fatalf("got %#v", err)
	}
	return err
}

func TestAbandonedWriteKeepsItsLaneAndCanBeFinished(t *testing.T) {
	release, answers := make(chan struct{}), inTurn(integers(1, 1, 1), integers(1, 2, 2), integers(1, 1, 1), "-NOTAPPLIED x")
	f := startFakes(t, 1, func(r request) string { <-release; return answers(r) })
	c := f.dial(t, Config{})
	unknown := abandon(t, f, c)
	close(release)

	next, err := c.Add(t.Context(), "k", 1)
	if err != nil || next.Number != 2 {
		t.Fatalf("the next call got the late reply: %v, %v", next, err)
	}
	if laneOf(f.requests()[1].id) == laneOf(unknown.ID) {
		t.Error("the lane was reused while its outcome was unknown")
	}
	again, err := c.Add(t.Context(), "k", 1, WithID(unknown.ID))
	if err != nil || again.Number != 1 {
		t.Errorf("repeat: %v, %v", again, err)
	}
	if _, err := c.Resolve(t.Context(), "k", unknown.ID); !errors.Is(err, ErrNotApplied) {
		t.Errorf("resolve: %v", err)
	}
	if got := story(f.requests()); got != "A B A ?A" {
		t.Errorf("attempts were %q", got)
	}
}

func TestCallersIDIsInDoubtFromTheStart(t *testing.T) {
	f := startFakes(t, 1, inTurn("-TRYAGAIN x"))
	_, err := f.dial(t, Config{RetryFor: 10 * time.Millisecond}).Add(t.Context(), "k", 1, WithID("mine:1"))
	if !errors.Is(err, ErrUnknown) || f.count("REG.RESOLVE") > 0 {
		t.Errorf("%v after %q", err, story(f.requests()))
	}
}

func TestLimitOnCallsAndClose(t *testing.T) {
	f := startFakes(t, 1, inTurn(freeze))
	c := f.dial(t, Config{MaxCalls: 1})
	failed := make(chan error)
	go func() { _, err := c.Add(t.Context(), "k", 1); failed <- err }()
	eventually(t, "the write arrives", func() bool { return len(f.requests()) == 1 })
	if _, err := c.Add(t.Context(), "k", 1); !errors.Is(err, ErrOverloaded) || !errors.Is(err, ErrNotApplied) {
		t.Errorf("over the limit: %v", err)
	}
	c.Close()
	if err := <-failed; !errors.Is(err, ErrClosed) || !errors.Is(err, ErrUnknown) {
		t.Errorf("in flight at Close: %v", err)
	}
	if _, err := c.Add(t.Context(), "k", 1); !errors.Is(err, ErrClosed) || !errors.Is(err, ErrNotApplied) {
		t.Errorf("after Close: %v", err)
	}
}

func TestBadArgumentsAreNotSent(t *testing.T) {
	f := startFakes(t, 1, inTurn(added))
	c, ctx := f.dial(t, Config{}), t.Context()
	second := func(_ any, err error) error { return err }
	for i, err := range []error{
		second(c.Get(ctx, strings.Repeat("k", MaxKey+1))),
		second(c.Set(ctx, "k", make([]byte, 5<<20))),
		second(c.Eval(ctx, "return 1", "k", make([]string, 20_000))),
		second(c.Add(ctx, "k", 1, WithID(""))),
		second(c.Quota("k", 5, 0).Take(ctx, -1)),
		second(c.TryAcquire(ctx, "k", "me", 0)),
		second(c.TryAcquire(ctx, "k", "me", time.Second, IfVersion(1))),
		second(c.Eval(ctx, "return 1", "k", nil, IfVersion(1))),
		second(c.Eval(ctx, "return 1", "k", nil, WithID("mine:1"), TTL(time.Second))),
		second(c.ExecWith(ctx, "SET", "k", []string{"v"}, Min(1))),
		second(c.Quota("k", 5, 0).Take(ctx, 1, TTL(time.Second))),
		second(c.QuotaUntil("k", 600, time.Now().Add(time.Hour)).Take(ctx, 500, Max(100))),
		second(Dial(ctx, Config{})),
		second(Dial(ctx, Config{Addrs: []string{"no port"}})),
		second(Dial(ctx, Config{Addrs: f.addrs, MaxNodes: 256})),
	} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("case %d: %v", i, err)
		}
	}
	if len(f.requests()) > 0 {
		t.Errorf("sent %.200v", f.requests())
	}
}

func TestRepliesReachTheirCallersAmongCancellations(t *testing.T) {
	f := startFakes(t, 1, func(r request) string { return array(integer(1), bulk(r.args[1])) })
	c := f.dial(t, Config{})
	parallel(64, func(caller int) {
		for i := range 100 {
			key := strconv.Itoa(caller*1000 + i)
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i*i)*time.Microsecond)
			value, err := c.Get(ctx, key)
			cancel()
			if err == nil && string(value.Data) != key || err != nil && !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("Get(%s) = %q, %v", key, value.Data, err)
			}
		}
	})
}

func TestQueryTakesAFirstArgumentThatIsNoKey(t *testing.T) {
	c := startFakes(t, 1, inTurn(integer(1))).dial(t, Config{})
	_, err := c.Query(t.Context(), "EVAL_RO", strings.Repeat(" ", MaxKey)+"return 1", "0")
	must(t, err)
}

func TestScriptsOwnErrorIsNotAppliedOnceTheRegisterConfirmsIt(t *testing.T) {
	for saved, want := range map[string]error{"-SOLDOUT x": ErrNotApplied, "-NOTAPPLIED x": ErrNotApplied, "-NOVEL x": ErrUnknown} {
		f := startFakes(t, 1, inTurn("-SOLDOUT x", saved))
		_, err := f.dial(t, Config{}).Eval(t.Context(), "return 1", "k", nil)
		if !errors.Is(err, want) || story(f.requests()) != "A ?A" {
			t.Errorf("with %q saved: %v after %q, want %v", saved, err, story(f.requests()), want)
		}
	}
}

// A node of an earlier release keeps no receipt of refusing a command that it does not know.
func TestAFailureEndsNoDoubtUntilTheRegisterConfirmsIt(t *testing.T) {
	const failure = "-ERR unknown command"
	for saved, want := range map[string]error{failure: ErrNotApplied, "-NOTAPPLIED x": ErrNotApplied, "-IDEXPIRED x": ErrUnknown, added: nil} {
		f := startFakes(t, 1, inTurn("-UNKNOWN x", failure, saved))
		_, err := f.dial(t, Config{}).Add(t.Context(), "k", 1)
		if !errors.Is(err, want) || story(f.requests()) != "A A ?A" || errors.Is(err, ErrNotApplied) && !errors.Is(err, ServerError(failure[1:])) {
			t.Errorf("with %q saved: %v after %q, want %v", saved, err, story(f.requests()), want)
		}
	}
}

// A connection to a frozen node is closed after routing.DeadAfter, which must not be what ends the call.
func TestRetryForEndsAnAttemptAtAFrozenNode(t *testing.T) {
	f := startFakes(t, 1, inTurn(freeze))
	c := f.dial(t, Config{RetryFor: 100 * time.Millisecond, Silence: 30 * time.Millisecond})
	first := c.routes.Load().nodes[0].connect()
	if _, err := c.Add(t.Context(), "k", 1); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v", err)
	}
	if first.life.Err() != nil || len(f.requests()) > 1 {
		t.Errorf("it ended after %v, with its connection %v", f.requests(), context.Cause(first.life))
	}
}

func TestNoAttemptBeginsAfterRetryFor(t *testing.T) {
	const retryFor = 20 * time.Millisecond
	f := startFakes(t, 2, func(request) string { time.Sleep(2 * retryFor); return hangUp })
	if _, err := f.dial(t, Config{RetryFor: retryFor}).Add(t.Context(), "k", 1); !errors.Is(err, ErrUnknown) || len(f.requests()) != 1 {
		t.Errorf("%v after %v", err, f.requests())
	}
}

func TestSlowNetworkWithSeveralNodes(t *testing.T) {
	t.Parallel()
	f := startFakes(t, 3, inTurn(added))
	f.delay.Store(int64(1600 * time.Millisecond))
	c, err := Dial(t.Context(), Config{Addrs: f.addrs, NoDiscovery: true, RetryFor: time.Minute})
	must(t, err)
	defer c.Close()
	_, err = c.Add(t.Context(), "k", 1)
	must(t, err)
}

// endsUnnoticed is a context that ends too late to cut an attempt short.
type endsUnnoticed struct {
	context.Context
	ended atomic.Bool
}

func (c *endsUnnoticed) Err() error {
	if c.ended.Load() {
		return context.Canceled
	}
	return nil
}

func TestTheAnswerToAProbeIsNoCallersError(t *testing.T) {
	ctx := &endsUnnoticed{Context: t.Context()}
	f := startFakes(t, 1, func(request) string { ctx.ended.Store(true); return "-ERR check the clocks (IDAHEAD)\r\n" })
	if _, err := f.dial(t, Config{}).Copy(ctx, "{a}1", "{a}2"); !errors.Is(err, context.Canceled) || !errors.Is(err, ErrNotApplied) {
		t.Errorf("got %v", err)
	}
}
