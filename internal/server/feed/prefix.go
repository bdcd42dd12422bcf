package feed

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/prefix"
)

const (
	// MaxWide bounds the prefixes without a hash tag that one node's clients follow, and MaxPrefixes all of them.
	MaxWide, MaxPrefixes = 16, 1 << 14
	// checkWindow is how many slots a pass reads at a time.
	checkWindow = 1024
	// wideHold is longHold for a prefix with a watch in every slot.
	wideHold = 15 * time.Minute
)

// These end a prefix's watchers at once.
var (
	tooManyKeys = refusal(fmt.Sprintf("ERR more than %d keys have this prefix: follow longer ones", prefix.MaxKeys))
	tooLarge    = refusal("TRYAGAIN the keys with this prefix do not fit in this node's memory for watches")
	tooSlow     = refusal(fmt.Sprintf("TRYAGAIN this subscriber is over %d changes behind, or a recovery has lost writes: subscribe again", prefix.MaxKeys))
)

func refusal(text string) *Failure {
	return &Failure{Reply: op.AppendText(nil, op.Error, text), Limit: true}
}

// prefixFeed is a node's copy of the keys with a prefix, and those who follow it. It keeps a watch in each slot
// that can have such keys. The hub's lock guards it.
//
// As with a feed, new watchers wait for reads that began after they joined. Here that is a pass through all the slots.
type prefixFeed struct {
	hub *Hub
	// key is the prefix in engine.PrefixSpace.
	key []byte
	audience

	// mu is also needed to change the view, so that connections can read it without the hub's lock.
	mu   *sync.RWMutex
	view *prefix.View
	// told is the view's count of changes when the watchers were last woken.
	told  uint64
	parts []part

	// pass counts them, and owed the parts that the last has yet to read.
	pass uint64
	owed int
	// recounts says that the view had too many keys as the pass began. The pass shows if the prefix had too.
	recounts bool
	// following is set from the start of a pass until the last watcher has left. At other times nothing is read into the view.
	following bool
	// due are the parts that wait for the window.
	due fifo.Queue[*part]
	// checks and watches count the reads that are out.
	checks, watches int
	// failing has, for the parts whose last read failed, when each was last known to be right.
	failing map[*part]time.Time
	failure *Failure
	// paused says that resume is to come. No pass begins until then.
	paused bool
}

// part is one slot of a prefixFeed.
type part struct {
	prefix.Part
	slot uint16
	// round is the pass in which the part's last round began, and passed that of the last whole one.
	round, passed uint64
	// standing says that a watch is out which has not been taken back. A part waits while it is due.
	checking, watching, standing, waits bool
}

// pageRead is one request of a prefixFeed.
type pageRead struct {
	feed    *prefixFeed
	part    *part
	request engine.Request
	view    *prefix.View
	cursor  prefix.Cursor
	pass    uint64
	began   time.Time
	held    bool
}

// JoinPrefix is Join for all the keys that start with the text. The watcher gets its news from Next.
func (h *Hub) JoinPrefix(text []byte, w *Watcher) bool {
	h.mu.Lock()
	defer h.unlock()
	f := h.prefixes[string(text)]
	if f == nil {
		first, end := keyslot.Under(text)
		if !h.allows(w.User, costOfPrefix(text, end-first)) {
			return false
		}
		f = h.newPrefixFeed(text, first, end)
	}
	h.join(f, &f.joining, w)
	return true
}

// newPrefixFeed adds one for a range of slots.
func (h *Hub) newPrefixFeed(text []byte, first, end int) *prefixFeed {
	f := &prefixFeed{
		hub: h, key: append([]byte{engine.PrefixSpace}, text...), mu: new(sync.RWMutex), view: new(prefix.View),
		parts: make([]part, end-first), failing: map[*part]time.Time{},
	}
	for i := range f.parts {
		f.parts[i].slot = uint16(first + i)
	}
	h.prefixes[string(text)] = f
	h.charge(&f.audience, costOfPrefix(text, end-first), 1)
	return f
}

func (f *prefixFeed) wide() bool { return len(f.parts) > 1 }

func (f *prefixFeed) needed() bool { return f.following && f.watchers() > 0 }

// advance starts the reads that are due, and ends a feed that nobody needs.
func (f *prefixFeed) advance() {
	if f.owed == 0 && (f.recounts || len(f.checking) > 0 && !f.seemsOverfull()) {
		f.endPass()
	}
	if f.watchers() == 0 && f.following {
		f.empty()
	}
	if f.owed == 0 && (len(f.joining) > 0 || f.seemsOverfull()) && !f.paused {
		f.joining.moveTo(&f.checking)
		f.pass, f.owed, f.following, f.recounts = f.pass+1, len(f.parts), true, f.seemsOverfull()
		f.mu.Lock()
		f.view.Mark()
		f.mu.Unlock()
		f.visitAll()
	}
	for f.due.Len() > 0 && f.checks < checkWindow {
		p := f.due.Pop()
		p.waits = false
		f.visit(p)
	}
	if text := f.key[1:]; f.checks+f.watches+f.watchers() == 0 && f.hub.prefixes[string(text)] == f {
		delete(f.hub.prefixes, string(text))
		f.hub.charge(&f.audience, f.cost, -1)
	}
}

// empty lets the keys go, and has the watches taken back.
func (f *prefixFeed) empty() {
	f.hub.charge(&f.audience, cost{ofBytes: f.view.Bytes()}, -1)
	f.mu.Lock()
	f.view.End()
	f.mu.Unlock()
	f.view, f.told, f.owed, f.following, f.recounts = new(prefix.View), 0, 0, false, false
	for i := range f.parts {
		f.parts[i].Part = prefix.Part{}
	}
	clear(f.failing)
	f.visitAll()
}

func (f *prefixFeed) seemsOverfull() bool { return f.view.Keys() > prefix.MaxKeys }

func (f *prefixFeed) endPass() {
	if f.recounts = false; f.view.Lasting() > prefix.MaxKeys {
		f.dismiss(f.hub, tooManyKeys, everyone)
	} else {
		f.admit()
	}
}

func (f *prefixFeed) admit() {
	f.mu.Lock()
	for _, w := range f.checking {
		w.place.Store(&place{f.mu, f.view.Open()})
		f.hub.tell(w)
	}
	f.mu.Unlock()
	if f.checking.moveTo(&f.current); f.wide() { // Or a stream of new watchers would keep every owner busy.
		f.pause()
	}
}

func (f *prefixFeed) visitAll() {
	for i := range f.parts {
		f.visitSoon(&f.parts[i])
	}
}

func (f *prefixFeed) visitSoon(p *part) {
	if !p.waits {
		p.waits = true
		f.due.Push(p)
	}
}

// visit starts the read that a part needs next, if any. No watch starts while a check is out, so that is overtaken once at most.
func (f *prefixFeed) visit(p *part) {
	_, failing := f.failing[p]
	switch {
	case p.checking:
	case !f.needed():
		if p.standing { // A watch with no hold ends the one that stands.
			p.standing = false
			f.start(p, engine.Watch, 0)
		}
	case p.passed < f.pass || !p.Cursor().Whole() || failing:
		f.start(p, engine.Read, 0)
	case !p.watching && f.wide():
		f.start(p, engine.Watch, wideHold+rand.N(wideHold))
	case !p.watching:
		f.start(p, engine.Watch, longHold+rand.N(longHold))
	}
}

func (f *prefixFeed) start(p *part, kind engine.Kind, hold time.Duration) {
	r := &pageRead{feed: f, part: p, view: f.view, cursor: p.Cursor(), pass: f.pass, began: time.Now(), held: hold > 0}
	r.request = engine.Request{Slot: p.slot, Kind: kind, Key: f.key, Op: r.cursor.AppendOp(nil), Hold: hold, Context: r}
	if r.held {
		p.watching, p.standing, f.watches = true, true, f.watches+1
	} else {
		p.checking, f.checks = true, f.checks+1
	}
	f.hub.requests = append(f.hub.requests, &r.request)
}

func (r *pageRead) finish() {
	f, p := r.feed, r.part
	if r.held {
		p.watching, p.standing, f.watches = false, false, f.watches-1
	} else {
		p.checking, f.checks = false, f.checks-1
	}
	switch page, ok := prefix.ParsePage(r.request.Reply); {
	case r.view != f.view || !f.needed():
	case ok:
		delete(f.failing, p)
		f.learn(r, page)
	default:
		f.fail(r)
	}
	if _, failing := f.failing[p]; !failing {
		f.visit(p)
	}
	f.advance()
}

func (f *prefixFeed) learn(r *pageRead, page prefix.Page) {
	p, before := r.part, f.view.Bytes()
	f.mu.Lock()
	applied := f.view.Apply(&p.Part, r.cursor, page)
	f.mu.Unlock()
	if applied && (page.Lists || r.cursor.Whole()) {
		p.round = r.pass
	}
	if applied && page.Next.Whole() && p.round == f.pass && p.passed < f.pass {
		p.passed, f.owed = f.pass, f.owed-1
	}
	growth := f.view.Bytes() - before
	fits := f.hub.mayGrow(&f.audience, growth)
	switch f.hub.charge(&f.audience, cost{ofBytes: growth}, 1); {
	case f.view.Keys() > 2*prefix.MaxKeys: // That is more than each key under two names.
		f.dismiss(f.hub, tooManyKeys, everyone)
	case !fits:
		f.dismiss(f.hub, tooLarge, everyone)
	case f.view.Changes() != f.told:
		f.hub.changed = append(f.hub.changed, f)
	}
}

// announce wakes the watchers once for all the pages that have come together.
func (f *prefixFeed) announce() {
	if f.view.Changes() != f.told {
		f.told = f.view.Changes()
		for _, w := range f.current {
			f.hub.tell(w)
		}
	}
}

// fail has the part read again after a pause. Until it has been, each pause ends the watchers whose patience has.
func (f *prefixFeed) fail(r *pageRead) {
	p := r.part
	if _, known := f.failing[p]; !known {
		f.failing[p] = rightUntil(&r.request, r.began)
	}
	f.failure = &Failure{Status: r.request.Status, Reply: r.request.Reply}
	f.pause()
}

func (f *prefixFeed) pause() {
	if !f.paused {
		f.paused = true
		time.AfterFunc(retryPause, f.resume)
	}
}

func (f *prefixFeed) resume() {
	f.hub.mu.Lock()
	defer f.hub.unlock()
	oldest := time.Now()
	for p, since := range f.failing {
		if f.visitSoon(p); since.Before(oldest) {
			oldest = since
		}
	}
	if len(f.failing) > 0 {
		f.dismiss(f.hub, f.failure, impatient(oldest))
	}
	f.paused = false
	if f.advance(); len(f.failing) > 0 {
		f.pause()
	}
}
