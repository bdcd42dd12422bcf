package client

import (
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/courier"
)

// A connection is closed once it has been idle for shortLinger, if lone calls do not need it. One that had
// to be opened again within longLinger is given that long, so that a batch now and then costs no handshake.
const shortLinger, longLinger = time.Second, time.Minute

var errIdle = fmt.Errorf("%w, since it was idle", errRetired)

// linger looks at a connection each shortLinger. The connection's mu guards it.
type linger struct {
	timer *time.Timer
	// idle is the time since conn.heard last changed from heard.
	heard       uint64
	idle, limit time.Duration
	// fellBack is what the node has been told.
	fellBack bool
}

func (c *conn) startLingering() {
	client := c.node.client
	if client.courier == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.linger.limit = shortLinger
	if at := time.Duration(c.node.idledAt.Load()); at != 0 && time.Since(client.born) < at+longLinger {
		c.linger.limit = longLinger
	}
	c.linger.timer = time.AfterFunc(shortLinger, c.review)
}

func (l *linger) stop() {
	if l.timer != nil {
		l.timer.Stop()
	}
}

// review also tells the node whether the connection stands in for datagrams that do not pass, which its metrics count.
func (c *conn) review() {
	if word := c.reviewAs(c.node.client.courier.StandingOf(c.node.addr)); word != "" {
		c.submit(newCall(plain, "").word("CLIENT").word("CAPA").word(word))
	}
}

func (c *conn) reviewAs(standing courier.Standing) (tell string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := &c.linger
	if c.life.Err() != nil {
		return ""
	}
	l.idle += shortLinger
	if heard := c.heard.Load(); heard != l.heard || c.watchdog.running {
		l.heard, l.idle = heard, 0
	}
	if standing == courier.Carried && l.idle >= l.limit {
		c.node.idledAt.Store(int64(time.Since(c.node.client.born)))
		c.failure = errIdle // From now on no call is sent.
		c.close(errIdle)
		return ""
	}
	l.timer.Reset(shortLinger)
	if l.fellBack == (standing == courier.Blocked) {
		return ""
	}
	if l.fellBack = !l.fellBack; l.fellBack {
		return "fallback"
	}
	return "no-fallback"
}
