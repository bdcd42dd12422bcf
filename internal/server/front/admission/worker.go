package admission

import "time"

// A worker tells the Gate of its changes when they come to reportBytes, or after reportEvery. So
// most requests write no word that another core reads, and each limit is inexact by that much for each worker.
const (
	reportBytes = 16 * Overhead
	reportEvery = time.Millisecond
	// usageMemory is about the time over which a connection's commands count toward its usage.
	usageMemory = time.Second
	// mostChatter is more than a greeting. Commands that never run take no part of the window, but a flood of them takes the workers.
	mostChatter = 16
)

// Conn is a connection's standing. One Worker at a time visits it.
type Conn struct {
	user *User
	// inFlight and demand are its parts of the user's load.
	inFlight int
	demand   demand
	// wanting says that its last command found no room.
	wanting bool
	// hasTurn says that its last read has found commands too stale to run. Read last again, their repeats would be too.
	hasTurn bool
	// usage is how much it has lately asked for, as of usageAt.
	usage   int
	usageAt time.Duration
	// chatter counts its recent commands since the last that became a request.
	chatter float32
	// place is set while it is in line.
	place *place
}

// User is whose commands it sends.
func (c *Conn) User() *User { return c.user }

// Input is what a connection's socket tells of its last read.
type Input struct {
	// Unread is how long the input had awaited a worker, and LastUnread how long the last of it had.
	Unread, LastUnread time.Duration
	// Behind says that there is more, and HungUp that no more will be sent.
	Behind, HungUp bool
}

// Worker is one goroutine's access to a Gate.
type Worker struct {
	gate *Gate
	visit

	// loads has the changes that are yet to be reported, by User.Index, and changed their users.
	loads   []load
	changed []*User
	// inFlight and held are the sums of those.
	inFlight, held int
	reportedAt     time.Duration
}

// visit lasts from Begin to End.
type visit struct {
	conn  *Conn
	now   time.Duration
	input Input
	// read is the bytes of that input.
	read int
	// granted is what the connection may have in flight because its turn has come.
	granted int
	// asked is what has been run or refused, and heldBack the wait of the last of it.
	asked    int
	heldBack time.Duration
	// waiting is the command that was told to, if waits is set.
	waiting Command
	waits   bool
	// shed says that a command has been.
	shed bool
}

// Begin starts a visit to a connection.
func (w *Worker) Begin(c *Conn, now time.Duration, input Input) {
	w.visit = visit{conn: c, now: now, input: input}
	if c.user == nil {
		c.user = w.gate.guest
	}
	if passed := now - c.usageAt; passed >= reportEvery {
		kept := max(1-float64(passed)*(1/float64(usageMemory)), 0)
		c.usage, c.chatter, c.usageAt = int(float64(c.usage)*kept), c.chatter*float32(kept), now
	}
	if p := c.place; p != nil && p.called.Load() {
		w.granted, c.place = p.granted, nil
		w.add(p.user, -p.granted)
	}
}

// Read notes bytes of the visit's Input.
func (w *Worker) Read(bytes int) { w.read += bytes }

// unreadFor estimates how long a command had awaited a worker, as if the input had come at an even pace.
func (v *visit) unreadFor(cmd Command) time.Duration {
	if cmd.Following >= v.read-cmd.Size {
		return v.input.Unread
	}
	return v.input.LastUnread + (v.input.Unread-v.input.LastUnread)*time.Duration(cmd.Following)/time.Duration(v.read-cmd.Size)
}

// Become makes the connection's further commands those of a user, who may run so many a second. Zero sets no limit.
func (w *Worker) Become(name string, rate int) {
	w.setDemand(demand{})
	w.conn.user = w.gate.User(name, rate, w.now)
}

// Pass notes a command that needs no admission.
func (w *Worker) Pass() { w.conn.chatter++ }

// Start counts a request of the connection, or an addition to one.
func (w *Worker) Start(bytes int) {
	w.conn.inFlight, w.conn.chatter = w.conn.inFlight+bytes, 0
	w.add(w.conn.user, bytes)
}

// Finish takes off what Start has counted for a user. Of the time that it took, it was queued for a step of this node.
func (w *Worker) Finish(u *User, bytes int, took, queued time.Duration) {
	w.conn.inFlight -= bytes
	w.conn.usage += forWait(bytes, took)
	w.finish(u, bytes, took, queued)
}

func (w *Worker) finish(u *User, bytes int, took, queued time.Duration) *load {
	l := w.add(u, -bytes)
	l.finished += bytes
	l.delay += float64(bytes) * float64(took)
	l.queued += float64(bytes) * float64(queued)
	return l
}

func (w *Worker) add(u *User, bytes int) *load {
	l := w.loadOf(u)
	l.inFlight += bytes
	w.inFlight += bytes
	return l
}

func (w *Worker) loadOf(u *User) *load {
	if u.Index >= len(w.loads) || !w.loads[u.Index].listed {
		w.list(u)
	}
	return &w.loads[u.Index]
}

func (w *Worker) list(u *User) {
	w.loads = append(w.loads, make([]load, max(u.Index+1-len(w.loads), 0))...)
	w.loads[u.Index].listed, w.changed = true, append(w.changed, u)
}

// End finishes a visit after which the connection holds back so many bytes of requests. If it must be
// woken for them, the Gate will name it by owner. End reports whether the connection is to be read last.
func (w *Worker) End(held int, owner any) (yields bool) {
	c := w.conn
	if w.read > 0 { // Turns take time, and so pause before any connection waits for a second.
		c.hasTurn = w.shed && w.isOverdue() && w.input.Unread < 2*w.gate.MaxWait
	}
	chatters := c.chatter > mostChatter && w.gate.crowded.Load()
	yields = w.isTypical() && !c.hasTurn || chatters
	if w.asked > 0 {
		l, asked := w.loadOf(c.user), float64(w.asked)
		// A sender whose commands have piled up has not awaited its replies, so the wait adds only to a few of them.
		c.usage += w.asked + forWait(min(w.asked, usageSlack), w.input.Unread+w.heldBack)
		l.asked += w.asked
		l.withinLevel += asked * min(float64(c.user.level.Load())/float64(c.usage), 1)
		l.unread += asked * float64(w.input.Unread)
	}
	switch {
	case held == 0 && c.inFlight == 0:
		w.setDemand(demand{})
	case c.wanting:
		w.setDemand(demand{held: held, active: 1, wanting: 1, ofWanting: c.inFlight})
	default:
		w.setDemand(demand{held: held, active: 1})
	}
	if w.waits && c.inFlight == 0 && c.place == nil && held > 0 {
		c.place = &place{user: c.user, owner: owner, retried: w.waiting.Retried, since: w.now - w.waiting.HeldBack, wanted: held}
		w.gate.join(c.place)
		w.Report(w.now)
	}
	return yields
}

// isTypical reports whether a connection is not far lighter than its user's heavy ones. While a backlog is being worked off, only
// those go ahead. Equal connections lie on both sides of the level by chance, and the ones above it would bear the whole wait.
func (w *Worker) isTypical() bool {
	u := w.conn.user
	from := u.heavyFrom.Load()
	if !u.overloaded.Load() {
		from /= lightPart
	}
	return int64(w.conn.usage+w.asked) > from
}

// forWait is the usage that a wait adds. A sender that awaits its replies would have asked for more meanwhile.
func forWait(bytes int, wait time.Duration) int {
	return bytes * int(wait/time.Millisecond) / int(patience/time.Millisecond)
}

func (w *Worker) setDemand(d demand) {
	if c := w.conn; d != c.demand {
		l := w.loadOf(c.user)
		l.demand.add(d, 1)
		l.demand.add(c.demand, -1)
		w.held, c.demand = w.held+d.held-c.demand.held, d
	}
}

// MayReport reports if that is due.
func (w *Worker) MayReport() {
	const partsOfLimit = 256
	most := min(reportBytes, int(w.gate.limit.Load())/partsOfLimit)
	if max(w.inFlight, -w.inFlight, w.held, -w.held) > most || w.now-w.reportedAt >= reportEvery {
		w.Report(w.now)
	}
}

// Report tells the Gate of all changes. It may also be called between visits.
func (w *Worker) Report(now time.Duration) {
	g := w.gate
	g.mu.Lock()
	for _, u := range w.changed {
		u.add(&w.loads[u.Index])
		w.loads[u.Index] = load{}
	}
	g.inFlight.Add(int64(w.inFlight))
	called := g.advance(now)
	g.mu.Unlock()
	w.changed, w.inFlight, w.held, w.reportedAt = w.changed[:0], 0, 0, now
	if len(called) > 0 {
		g.host.Wake(called)
	}
	if g.lone.bytes.Load() > 0 { // In a stall nothing else would end their wait.
		g.host.Remind()
	}
}
