package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// A script that roams may use further keys with the hash tags of its own. So it must keep its place against the other commands
// of those tags, unless they all name one key. Only the nodes can tell which scripts do. See clients/SPEC.md.

// maxRoamers bounds the scripts of which a client remembers that.
const maxRoamers = 1024

// scriptName is "eval" and a source, or "evalsha" and a digest.
type scriptName [2]string

// scriptsOf returns those among some commands.
func scriptsOf(commands ...[]string) (scripts []scriptName) {
	for _, words := range commands {
		if len(words) > 1 && resp.Is(words[0], "eval", "evalsha", "eval_ro", "evalsha_ro") {
			scripts = append(scripts, scriptName{strings.TrimSuffix(strings.ToLower(words[0]), "_ro"), words[1]})
		}
	}
	return scripts
}

type roamers struct {
	mu    sync.Mutex
	known map[scriptName]bool
}

func (r *roamers) get(script scriptName) (roams, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	roams, known = r.known[script]
	return roams, known
}

// mayRoam is false only if the nodes have said of each script that it does not.
func (r *roamers) mayRoam(scripts []scriptName) bool {
	return slices.ContainsFunc(scripts, func(script scriptName) bool {
		roams, known := r.get(script)
		return roams || !known
	})
}

func (r *roamers) put(script scriptName, roams bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known == nil || len(r.known) == maxRoamers {
		r.known = map[scriptName]bool{}
	}
	r.known[scriptName{script[0], strings.Clone(script[1])}] = roams
}

// crossings finds the scripts of one batch or pipeline that must keep their places.
type crossings struct {
	client *Client
	// until is when it stops asking.
	until time.Duration
	// all yields each command's keys.
	all iter.Seq[[]string]
	// common has, for each tag, the keys that all of its commands name. asked has what the nodes have said.
	common map[string][]string
	asked  map[scriptName]bool
}

func tagOf(key string) string { return string(keyslot.Tag([]byte(key))) }

func (x *crossings) crosses(ctx context.Context, scripts []scriptName, keys []string) bool {
	return x.client.roamers.mayRoam(scripts) && slices.ContainsFunc(keys, x.lacksCommonKey) &&
		slices.ContainsFunc(scripts, func(script scriptName) bool { return x.roams(ctx, script) })
}

func (x *crossings) lacksCommonKey(key string) bool {
	if x.common == nil {
		x.common, x.asked = map[string][]string{}, map[scriptName]bool{}
		for keys := range x.all {
			x.narrow(keys)
		}
	}
	return len(x.common[tagOf(key)]) == 0
}

func (x *crossings) narrow(keys []string) {
	done := map[string]bool{}
	for _, key := range keys {
		tag := tagOf(key)
		if common, met := x.common[tag]; !met {
			x.common[tag] = slices.Clone(keys)
		} else if !done[tag] {
			x.common[tag] = slices.DeleteFunc(common, func(other string) bool { return !slices.Contains(keys, other) })
		}
		done[tag] = true
	}
}

// roams takes a script to do so if no node can tell. One of release 7 lets none.
func (x *crossings) roams(ctx context.Context, script scriptName) bool {
	roams, known := x.client.roamers.get(script)
	if !known {
		roams, known = x.asked[script]
	}
	if known {
		return roams
	}
	ctx, cancel := context.WithDeadline(ctx, x.client.born.Add(x.until))
	defer cancel()
	reply, err := x.client.Query(ctx, "COMMAND", "ROAMS", script[0], script[1])
	if answer, ok := reply.(int64); ok {
		x.client.roamers.put(script, answer != 0)
	}
	refusal, _ := errors.AsType[ServerError](err)
	x.asked[script] = reply != any(int64(0)) && !strings.HasPrefix(string(refusal), "ERR unknown subcommand")
	return x.asked[script]
}

// markRoaming is for a Pipeline whose steps have just been described.
func (p *pipeline) markRoaming(ctx context.Context, until time.Duration) {
	if len(p.steps) == 1 {
		return
	}
	x := crossings{client: p.relay.client, until: until, all: func(yield func([]string) bool) {
		_ = slices.ContainsFunc(p.steps, func(s *step) bool { return !yield(s.All) })
	}}
	for _, s := range p.steps {
		s.roams = x.crosses(ctx, s.scripts(), s.All)
	}
}

// markRoaming is for a Batch whose keys have been found. It returns the time that it has taken.
func (b *Batch) markRoaming(ctx context.Context, c *Client, waited time.Duration) time.Duration {
	if !b.mixed {
		return 0
	}
	began := time.Since(c.born)
	x := crossings{client: c, until: began + c.config.RetryFor - waited, all: func(yield func([]string) bool) {
		_ = slices.ContainsFunc(b.items, func(it item) bool { return !yield(slices.Collect(it.keys)) })
	}}
	for _, it := range b.items {
		scripts := it.scripts()
		it.call.roams = len(scripts) > 0 && x.crosses(ctx, scripts, slices.Collect(it.keys))
	}
	return time.Since(c.born) - began
}

func (s *step) scripts() []scriptName { return append(scriptsOf(s.Inner()), scriptsOf(s.Steps...)...) }

func (it item) scripts() []scriptName {
	if it.call.source != "" {
		return []scriptName{{"eval", it.call.source}}
	}
	return scriptsOf(it.call.spelling)
}

func (s *step) reach() reach { return reach{s.All, s.client.roamers.mayRoam(s.scripts())} }

func (it item) reach(c *Client) reach {
	return reach{slices.Collect(it.keys), c.roamers.mayRoam(it.scripts())}
}
