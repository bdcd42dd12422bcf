package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// Node 1 is cut off and a copy of its disk is started. Node 2 reboots, so the takeover needs
// all three. Node 3 takes part, and is cut off before it has stored the new header. It then
// has a trusted majority with the original, so the other two must not, however often they try.
func TestACopyIsNotTrustedUntilEveryElectorHasItsName(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(1)
	original := c.nodes[1]
	c.reboot(1, original.disk)
	c.reboot(2, c.nodes[2].disk)
	c.onMail = func(r route, _ msg.Envelope, body msg.Body) {
		if body.Kind() == msg.KindSurveyed && r.from == 3 {
			c.hold(2, 3)
		}
	}
	c.expect(!c.campaign(2), "the copy and node 2 serve")
	c.onMail = nil
	c.isolate(3)
	c.expect(!c.campaign(2) && !c.campaign(1), "the copy and node 2 serve at a later try")

	c.isolate(1)
	c.nodes[1] = original
	c.link(1, 3)
	c.elect(3)
}

func TestANamingCountsOnlyOnceItIsOnDisk(t *testing.T) {
	for _, slow := range []int{1, 3} {
		c := foundCluster(t, 3, 3)
		candidate := c.nodes[1]
		candidate.slot().Campaign(nil)
		c.stopWhen(func() bool { return candidate.slot().candidate.phase >= surveying }, c.nodes[slow].id)
		c.expect(candidate.count(Elected) == 0, "it has not waited for the disk of node %d", slow)
		c.unstick(c.nodes[slow].id)
		c.expect(candidate.leader().Serves(), "it never serves")
	}
}

func TestANamingThatAnElectorRefusesEndsTheCampaign(t *testing.T) {
	c := foundCluster(t, 3, 3)
	c.nodes[3].RecordLimit = -1
	c.expect(!c.campaign(1) && c.nodes[1].count(Elected) == 0 && c.nodes[1].count(CampaignFailed) == 1, "the campaign has gone on")
}

func TestANamingDoesNotWaitForAnElectorThatCannotCatchUp(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(3)
	c.nodes[1].mustWrite("k", "v")
	c.reboot(1, c.nodes[1].disk)
	c.reboot(2, c.nodes[2].disk)
	full := c.reboot(3, c.nodes[3].disk)
	full.MemoryLimit = 0
	c.elect(1).expectValue("k", "v")
	full.expectValue("k", "")
}

func TestAPermitOutlastsANamingThatFails(t *testing.T) {
	c := foundCluster(t, 3, 3)
	candidate := c.nodes[1]
	c.isolate(3)
	candidate.Allow(Permit{Quorum: []Voter{{1, 1}, {2, 2}}, Ballot: candidate.slot().Holding().Ballot})
	limit := c.nodes[2].RecordLimit
	c.nodes[2].RecordLimit = -1
	c.expect(!c.campaign(1), "the naming has not failed")
	c.nodes[2].RecordLimit = limit
	c.elect(1)
}
