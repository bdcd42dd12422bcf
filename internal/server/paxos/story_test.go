package paxos

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

var update = flag.Bool("update", false, "write the stories' traces to testdata")

// story is played on three members and a spare node. Its trace, which has each message that
// arrives, must be the one in testdata. So a change to the protocol shows in a review.
type story struct {
	name string
	// before is not traced.
	before, play func(c *cluster)
}

func served(c *cluster) { c.elect(1).mustWrite("k", "old") }

var stories = []story{
	{"founding", func(*cluster) {}, func(c *cluster) { c.elect(1) }},
	{"write", served, func(c *cluster) { c.nodes[1].mustWrite("k", "new") }},
	{"read", served, func(c *cluster) { c.expect(c.nodes[1].read()(), "the read has not passed") }},
	{"catch-up", func(c *cluster) {
		served(c)
		c.isolate(3)
		c.nodes[1].mustWrite("added", "new")
		c.nodes[1].remove("k")
	}, func(c *cluster) { c.link(1, 3) }},
	{"takeover", func(c *cluster) {
		served(c)
		c.isolate(1)
	}, func(c *cluster) { c.elect(2) }},
	{"matching-takeover", func(c *cluster) {
		served(c)
		c.isolate(1)
	}, func(c *cluster) {
		c.nodes[2].slot().Succeed(0)
		c.run()
	}},
	{"split-takeover", func(c *cluster) {
		served(c)
		c.hold(1, 2)
		c.nodes[1].mustWrite("k", "new")
		c.isolate(1)
	}, func(c *cluster) { c.elect(2) }},
	{"lagging-member-takeover", func(c *cluster) {
		served(c)
		c.hold(1, 3)
		c.nodes[1].mustWrite("k", "new")
		c.isolate(1)
	}, func(c *cluster) { c.elect(2) }},
	{"listing-takeover", func(c *cluster) {
		served(c)
		c.hold(1, 2)
		c.nodes[1].mustWrite("k", "new")
		c.isolate(1)
		c.nodes[2].slot().through = table.Ballot{} // as after a restart
	}, func(c *cluster) { c.elect(2) }},
	{"hand-over", served, func(c *cluster) {
		epoch := c.nodes[1].leader().Epoch()
		c.nodes[1].leader().HandOver(c.nodes[1].peers.Peer(2))
		c.run()
		c.nodes[2].slot().Succeed(epoch)
		c.run()
	}},
	{"reboot", served, func(c *cluster) { c.reboot(3, c.nodes[3].disk) }},
	{"move", served, func(c *cluster) { c.nodes[1].moveTo(1, 2, 4) }},
	{"removal", served, func(c *cluster) {
		l := c.nodes[1].leader()
		l.Cover(quorum.Bases{Version: 7})
		c.run()
		l.Remove(key("k"), quorum.Bases{Version: 7})
		l.SweepTombstones()
		c.run()
	}},
}

func TestStoriesSendTheExpectedMessages(t *testing.T) {
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			c := foundCluster(t, 4, 3)
			s.before(c)
			var trace strings.Builder
			c.onMail = func(r route, e msg.Envelope, body msg.Body) {
				line := fmt.Sprintf("%d>%d e%d %s %s", r.from, r.to, e.Epoch, strings.TrimPrefix(fmt.Sprintf("%T", body), "*msg."), describe(body))
				fmt.Fprintln(&trace, strings.TrimSpace(line))
			}
			s.play(c)
			path := filepath.Join("testdata", s.name+".trace")
			if *update {
				c.must(os.WriteFile(path, []byte(trace.String()), 0o600))
			}
			want, err := os.ReadFile(path)
			c.must(err)
			c.expect(trace.String() == string(want), "the trace is\n%s\nand %s, which -update rewrites, has\n%s", &trace, path, want)
		})
	}
}

// describe leaves out hashes and batch numbers, which say nothing to a reader.
func describe(body msg.Body) string {
	switch m := body.(type) {
	case *msg.Accept:
		return fmt.Sprintf("%s after %d", describeState(&m.State.Change), m.Previous)
	case *msg.Repair:
		return describeState(&m.State.Change)
	case *msg.Fetched:
		return describeState(&m.State.Change)
	case *msg.EndBatch:
		return fmt.Sprintf("accepts %d, confirms %d", m.Accepts, m.Confirms)
	case *msg.BatchStored:
		return fmt.Sprint("except ", m.Except)
	case *msg.BatchConfirmed:
		return fmt.Sprint("except ", m.Except)
	case *msg.Accepted:
		return fmt.Sprintf("through %d, grant %v", m.Through, m.Grant)
	case *msg.Sweep:
		return fmt.Sprintf("seq %d, grant %v%s", m.Seq, m.Grant, describePatches(m.Patches))
	case *msg.Differs:
		return fmt.Sprint("since ", m.Since)
	case *msg.Offer:
		return describeListing(&m.Page)
	case *msg.Listed:
		return describeListing(&m.Listing)
	case *msg.Wants:
		var keys []string
		for _, w := range m.Wants {
			keys = append(keys, string(w.Key))
		}
		return strings.Join(keys, " ")
	case *msg.Fetch:
		return string(m.Key)
	case *msg.Verdict:
		return describeStanding(&m.Standing)
	case *msg.Promise:
		return describeStanding(&m.Standing)
	case *msg.Match:
		return fmt.Sprintf("grant %v, header at %v", m.Grant, m.HeaderBallot)
	case *msg.Surveyed:
		return fmt.Sprintf("differs %d, through %v%s", m.Marks, m.Copy.Through, describePatches(m.Copy.Patches))
	case *msg.Resign:
		return fmt.Sprint("for ", m.Successor)
	case *msg.Drop:
		return fmt.Sprintf("seq %d, %s", m.Seq, describeHeader(m.Header))
	}
	return ""
}

func describeStanding(m *msg.Standing) string {
	return fmt.Sprintf("agrees %t, promise %d, grant %v, header at %v", m.Agrees, m.Promise, m.Grant, m.HeaderBallot)
}

func describePatches(patches msg.Patches) (text string) {
	for p := range patches.All {
		text += ", with " + describeState(&p.Change)
	}
	return text
}

func describeListing(l *delta.Listing) string {
	text := fmt.Sprint("floor ", l.Floor)
	for e := range l.All {
		text += fmt.Sprintf(", %s at %v first ballot %v", e.Key, e.Ballot, e.FirstBallot)
	}
	return text
}

func describeState(c *table.Change) string {
	switch {
	case c.Removed:
		return fmt.Sprintf("%s removed at %v", c.Key, c.Ballot)
	case c.Key[0] == HeaderSpace:
		return fmt.Sprintf("%s at %v", describeHeader(c.Head), c.Ballot)
	}
	return fmt.Sprintf("%s=%s at %v", c.Key, c.Head, c.Ballot)
}

func describeHeader(data []byte) string {
	h, _ := new(quorum.Directory).ParseHeader(data)
	var members []string
	for _, m := range h.Members {
		members = append(members, fmt.Sprintf("%d%s@%v", m.Peer.ID, [...]string{":learner", ":old", ":new", ""}[m.Roles], m.Named))
	}
	return fmt.Sprintf("header %v version %d", members, h.Version)
}
