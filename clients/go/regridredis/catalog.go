package regridredis

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type kind uint8

const (
	write kind = iota
	read
	repeatable
	keywise // a write that may run for some of its keys and not for others, as DEL does across slots
	flush   // which can carry no id, and so is sent only once
)

// freshTime is for how long a name that the nodes lack is not asked for again.
const freshTime = time.Second

// ownKinds has the commands that may come before the login or are answered here, or of which COMMAND does not tell how to repeat them.
var ownKinds = func() map[string]kind {
	byName := map[string]kind{"flushall": flush, "flushdb": flush}
	for name := range strings.FieldsSeq(`hello auth quit reset ping client cluster command readonly multi exec discard unwatch
		reg.wait reg.resolve reg.raisefloor`) {
		byName[name] = repeatable
	}
	return byName
}()

// catalog learns from COMMAND where each command has its keys, and whether it writes.
type catalog struct {
	mu        sync.RWMutex
	entries   map[string]entry
	learnedAt time.Time
	// release is the newest that it has been learned from.
	release atomic.Int64
}

type entry struct {
	write, readOnly, isStep, isParent bool
	// tells is set if it gives out or moves what a key holds, and varies if that depends on a GET among its options.
	tells, varies bool
	spans         []span
}

// description is that of one command or transaction. A write without keys is one whose keys are unknown.
type description struct {
	kind kind
	keys []string
	// written has those of the keys that it may change.
	written command
	// isStep is set if it can surely be part of a transaction.
	isStep bool
	// telling is empty unless it gives out or moves what its keys hold. Calls with the same text are alike.
	telling string
}

// span gives the positions of some keys. last counts from the end if it is negative. If counter is set, the word there gives their number.
// If keyword is set, the one key follows that word, which comes no earlier than first.
type span struct {
	first, last, step, counter int
	keyword                    string
	readOnly                   bool
}

func (s span) appendKeys(keys []string, c command) []string {
	for at := s.first; s.keyword != "" && at+1 < len(c); at++ {
		if strings.EqualFold(c[at], s.keyword) {
			keys = append(keys, c[at+1])
		}
	}
	end := s.last + 1
	if s.counter != 0 {
		number, _ := strconv.ParseInt(c.word(s.counter), 10, 24) // the node refuses a bad one
		end = s.first + s.step*int(number)
	} else if s.last < 0 {
		end += len(c)
	}
	for at := s.first; at < min(end, len(c)); at += max(s.step, 1) {
		keys = append(keys, c[at])
	}
	return keys
}

// lacks reports whether to ask before the command is sent. The nodes may have been upgraded since the last time.
func (k *catalog) lacks(c command) bool {
	name := c.inner().lower(0)
	k.mu.RLock()
	defer k.mu.RUnlock()
	if _, known := k.entries[name]; known {
		return false
	}
	_, own := ownKinds[name]
	return !own && time.Since(k.learnedAt) > freshTime
}

func (k *catalog) learn(reply string, release int64) {
	whole, _ := decode(reply)
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.entries == nil {
		k.entries = map[string]entry{}
	}
	if release >= k.release.Load() { // A newer release knows of more keys.
		k.add(whole.elems)
		k.release.Store(release)
	}
	k.learnedAt = time.Now()
}

func (k *catalog) add(descriptions []value) {
	for _, d := range descriptions {
		flags, subcommands := d.at(2), d.at(9).elems
		use := d.at(8).at(0).field("flags")
		k.entries[strings.Clone(d.at(0).text)] = entry{
			write: flags.has("write"), readOnly: flags.has("readonly"), isStep: !flags.has("noscript"), isParent: len(subcommands) > 0,
			tells: slices.ContainsFunc(d.at(8).elems, givesAccess), varies: use.has("variable_flags"), spans: spansOf(d),
		}
		k.add(subcommands)
	}
}

func givesAccess(spec value) bool { return spec.field("flags").has("access") }

func (e entry) telling(name string, c command) string {
	isGet := func(word string) bool { return strings.EqualFold(word, "get") }
	switch {
	case !e.tells || e.varies && !slices.ContainsFunc(c[min(3, len(c)):], isGet):
		return ""
	case c.isScript():
		return c.word(1)
	}
	return name
}

func spansOf(d value) (spans []span) {
	for _, spec := range d.at(8).elems {
		begin, find := spec.field("begin_search").field("spec"), spec.field("find_keys").field("spec")
		readOnly := spec.field("flags").has("RO")
		if begin.has("keyword") {
			spans = append(spans, span{first: begin.field("startfrom").number(), keyword: strings.Clone(begin.field("keyword").text), readOnly: readOnly})
		}
		at := begin.field("index").number()
		s := span{first: at + find.field("firstkey").number(), last: find.field("lastkey").number(), step: find.field("keystep").number(), readOnly: readOnly}
		if find.has("keynumidx") {
			s.counter = at + find.field("keynumidx").number()
		} else if s.last >= 0 {
			s.last += at
		}
		if at != 0 && s.step != 0 {
			spans = append(spans, s)
		}
	}
	return spans
}

func (k *catalog) entryOf(name string, c command) (entry, bool) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	e, known := k.entries[name]
	if e.isParent {
		if sub, known := k.entries[name+"|"+c.lower(1)]; known {
			return sub, true
		}
	}
	return e, known
}

// describe takes a command that has no id.
func (k *catalog) describe(c command) description {
	name := c.lower(0)
	if own, ok := ownKinds[name]; ok {
		return description{kind: own}
	}
	e, known := k.entryOf(name, c)
	d := description{kind: write, isStep: e.isStep, telling: e.telling(name, c)}
	for _, s := range e.spans {
		before := len(d.keys)
		if d.keys = s.appendKeys(d.keys, c); !e.readOnly && !s.readOnly {
			d.written = append(d.written, d.keys[before:]...)
		}
	}
	switch {
	case !known:
	case !e.write && len(d.keys) == 0:
		d.kind = repeatable
	case e.readOnly:
		d.kind = read
	case len(e.spans) == 0:
		d.kind = flush
	case len(d.keys) > 1 && e.spans[0] == span{first: 1, last: -1, step: 1} && !haveOneTag(d.keys):
		d.kind = keywise
	}
	return d
}

func (k *catalog) describeTransaction(steps []command, guards command) description {
	all := description{kind: read, isStep: true}
	var names []string
	tells := false
	for _, step := range steps {
		d := k.describe(step)
		names = append(names, cmp.Or(d.telling, step.lower(0)))
		tells = tells || d.telling != ""
		if d.kind == write && len(d.keys) == 0 {
			return d
		}
		if all.keys, all.written = append(all.keys, d.keys...), append(all.written, d.written...); d.kind == write || d.kind == keywise {
			all.kind = write
		}
	}
	if tells {
		all.telling = "multi " + strings.Join(names, " ")
	}
	for guard := range slices.Chunk(guards, 2) {
		all.kind, all.keys = write, append(all.keys, guard[0])
	}
	return all
}

// haveOneTag reports whether keys surely share a slot, within which every command is atomic.
func haveOneTag(keys []string) bool {
	first := tagOf(keys[0])
	return !slices.ContainsFunc(keys, func(key string) bool { return tagOf(key) != first })
}

func tagOf(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, closed := strings.Cut(rest, "}"); closed && tag != "" {
		return tag
	}
	return key
}
