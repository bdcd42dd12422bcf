package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

func newCommitHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "regrid_disk_commit_seconds",
		Help:    "Time to write and sync one commit.",
		Buckets: prometheus.ExponentialBuckets((64 * time.Microsecond).Seconds(), 2, 18),
	})
}

// Describe makes a Node an unchecked prometheus.Collector, which lets each
// metric's name, help and value stand on one line of Collect.
func (n *Node) Describe(chan<- *prometheus.Desc) {}

// Collect reads the parts' own counters, so metrics cost nothing between scrapes.
func (n *Node) Collect(out chan<- prometheus.Metric) {
	n.collectCore(out)
	n.collectSlots(out)
	n.collectPeers(out)
	n.collectDisk(out)
	n.collectMemory(out)
	n.collectClients(out)
	n.collectUsers(out)
	n.collectCredentials(out)
}

type metrics = chan<- prometheus.Metric

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("regrid_"+name, help, labels, nil)
}

func counter(out metrics, name string, value uint64, help string) {
	out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.CounterValue, float64(value))
}

func gauge[T int | int64 | float64](out metrics, name string, value T, help string) {
	out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, float64(value))
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (n *Node) collectCore(out metrics) {
	s := n.coreStats()
	counter(out, "register_accepts_total", s.Accepts, "Register states that this acceptor stored.")
	counter(out, "repair_writes_total", s.RepairWrites, "Registers that this node had to finish as a new owner.")
	counter(out, "takeovers_total", s.Takeovers, "Slots that this node took over.")
	counter(out, "unplanned_takeovers_total", n.unplannedTakeovers.Load(), "Slots that it took over because their owner had failed or was slow.")
	counter(out, "handovers_total", s.Handovers, "Slots that this node handed over.")
	counter(out, "catch_ups_total", s.CatchUps, "States sent to lagging members.")
	counter(out, "rounds_total", s.Rounds, "Rounds that this node began as owner.")
	counter(out, "operations_total", s.Operations, "Operations that this node ran as owner.")
	counter(out, "deferred_total", s.Deferred, "Operations that this owner had no time for when they came.")
	counter(out, "taken_back_total", s.TakenBack, "Keys that this owner put back, because it found only part of an unconfirmed transaction.")
	counter(out, "relayed_total", s.Relayed, "Packets passed on between two other nodes.")
	counter(out, "paced_total", s.Paced, "Times that a frame was held back for a congested network or a crowded peer.")
	counter(out, "forwards_total", s.Forwards, "Requests sent on to another node.")
	counter(out, "batches_total", n.driver.steps.Load(), "Batches of input that the core took.")
	out <- prometheus.MustNewConstMetric(describe("wide_seconds_total", "Time for which several cores ran the core's shards."),
		prometheus.CounterValue, n.driver.poller.WideFor().Seconds())
	out <- prometheus.MustNewConstMetric(describe("step_seconds_total", "Time that the shards' steps took, on all cores."),
		prometheus.CounterValue, n.driver.inSteps().Seconds())
	gauge(out, "shards", s.Shards, "Shards among which this node's slots are divided.")
	gauge(out, "records", s.Records, "Registers held, slot headers included.")
	gauge(out, "live_bytes", s.LiveBytes, "Size of the states held.")
	gauge(out, "receipts", s.Receipts, "Receipts held.")
	gauge(out, "receipt_bytes", s.ReceiptBytes, "Size of the receipts held.")
	gauge(out, "slots_held", s.HeldSlots, "Slots that this node holds.")
	gauge(out, "slots_owned", s.OwnedSlots, "Slots that this node owns.")
	gauge(out, "benched", oneIf(s.Benched), "1 while the node gives up its slots, because it has answered late.")
	gauge(out, "clock_skew_seconds", s.Skew.Seconds(), "How far the wall clock is ahead of the time that most neighbours keep, or if they are split, of the furthest that may be right.")
	gauge(out, "requests_pending", s.Pending, "Requests inside the core.")
	gauge(out, "requests_queued", n.driver.queued(), "Requests that wait for the core.")
}

func (n *Node) collectSlots(out metrics) {
	var ownerless, untrusted, degraded, moving int
	n.driver.Report(false, func(slot *engine.SlotReport) {
		ownerless += oneIf(slot.Owner == 0)
		untrusted += oneIf(!slot.Trusted)
		degraded += oneIf(slot.Serving && !allSound(slot.Members))
		moving += oneIf(slot.Serving && slot.Moving)
	})
	gauge(out, "slots_ownerless", ownerless, "Held slots for which this node hears no owner.")
	gauge(out, "slots_untrusted", untrusted, "Held slots in which this node's vote does not count.")
	gauge(out, "slots_degraded", degraded, "Owned slots with a voter that is unreachable or untrusted.")
	gauge(out, "copies_missing", n.agent.CopiesMissing(), "Copies that each slot lacks because there are fewer nodes than replicas.")
	gauge(out, "slots_moving", moving, "Owned slots whose members are changing.")
}

func allSound(members []engine.MemberReport) bool {
	for _, m := range members {
		if m.Voter && (!m.Reachable || !m.Trusted) {
			return false
		}
	}
	return true
}

func (n *Node) collectPeers(out metrics) {
	s := n.peers.Stats()
	counter(out, "peer_sent_bytes_total", s.SentBytes, "Bytes sent on links to peers, before TLS.")
	counter(out, "peer_received_bytes_total", s.ReceivedBytes, "Bytes received on links to peers, after TLS.")
	counter(out, "peer_sent_frames_total", s.SentFrames, "Batches of messages sent to peers.")
	counter(out, "peer_links_ended_total", s.Resets, "Links that broke, or were closed as silent.")
	gauge(out, "peer_links", s.Links, "Open links to peers.")
}

func (n *Node) collectDisk(out metrics) {
	s := n.data.disk.Stats()
	counter(out, "disk_written_bytes_total", s.WrittenBytes, "Bytes written to the data file.")
	counter(out, "disk_commits_total", s.Commits, "Commits synced to the data file.")
	gauge(out, "disk_allocated_bytes", s.AllocatedBytes, "Space that the data file takes.")
	gauge(out, "disk_used_bytes", s.UsedBytes, "The part of the data file that is in use.")
	gauge(out, "disk_full", oneIf(n.data.disk.Full()), "1 while the disk refuses the data file more room.")
	r := n.data.disk.report()
	gauge(out, "disk_free_bytes", r.FreeBytes, "Space that the data file could still grow by.")
	gauge(out, "disk_wait_seconds", r.CommitSeconds, "The time of the latest commit, or of a write that is still under way.")
	gauge(out, "disk_old", oneIf(r.Old != "" || r.Doubt != ""), "1 while the data file is known to be out of date, or is in doubt.")
	gauge(out, "disk_damaged_files", r.SetAside, "Damaged data files that were set aside.")
	out <- n.commitSeconds
}

func (n *Node) collectClients(out metrics) {
	s := n.front.Stats()
	gauge(out, "clients", s.Clients, "Open client connections.")
	gauge(out, "client_buffered_bytes", s.BufferedBytes, "Memory held for partial commands and unsent replies.")
	counter(out, "clients_accepted_total", s.Accepted, "Client connections accepted.")
	counter(out, "clients_rejected_total", s.Rejected, "Client connections refused at the limit.")
	counter(out, "clients_evicted_total", s.Evicted, "Client connections closed for stalling or holding memory.")
	counter(out, "client_received_bytes_total", s.BytesRead, "Bytes read from clients.")
	counter(out, "client_sent_bytes_total", s.BytesSent, "Bytes sent to clients.")
	counter(out, "commands_total", s.Commands, "Commands read from clients.")
	counter(out, "messages_total", s.Messages, "States sent to subscribers.")
	gauge(out, "watchers", s.Watched.Watchers, "Subscriptions and waits.")
	gauge(out, "watched_keys", s.Watched.Keys, "Keys that this node's clients watch.")
	gauge(out, "watched_prefixes", s.Watched.Prefixes, "Prefixes that this node's clients follow.")
	gauge(out, "watched_bytes", s.Watched.Bytes, "Memory held for watched keys and their values.")
	failures := describe("errors_total", "Error replies, by prefix.", "prefix")
	for prefix, count := range s.Errors {
		out <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(count), prefix)
	}
	gauge(out, "clients_fallen_back", n.front.Fallbacks(), "Connections whose clients have found that their datagrams do not pass.")
	collectDatagrams(out, n.front.HasDatagrams(), s.Datagrams)
	waits := describe("command_seconds", "Time from reading a command to having its reply.", "kind")
	out <- latency(waits, "read", s.Reads)
	out <- latency(waits, "write", s.Writes)
	stages := describe("stage_seconds", "Time that a sample of the answered commands spent at each stage.", "stage")
	for stage, name := range stats.StageNames {
		out <- latency(stages, name, s.ByStage[stage])
	}
}

func collectDatagrams(out metrics, open bool, d stats.Datagrams) {
	gauge(out, "datagram_port_open", oneIf(open), "1 if the node takes datagrams.")
	counter(out, "datagrams_total", d.Received, "Datagrams received.")
	counter(out, "datagrams_restamped_total", d.Restamped, "Datagrams that were answered with the node's stamp alone, as a client's first is.")
	dropped := describe("datagrams_dropped_total", "Datagrams that got no answer, by the reason.", "reason")
	for reason, count := range map[string]uint64{"late": d.Late, "unreadable": d.Unreadable, "repeated": d.Repeated, "hasty": d.Hasty, "unsent": d.Unsent} {
		out <- prometheus.MustNewConstMetric(dropped, prometheus.CounterValue, float64(count), reason)
	}
}

func latency(desc *prometheus.Desc, label string, h stats.Histogram) prometheus.Metric {
	buckets, total := map[float64]uint64{}, uint64(0)
	for i, bound := range stats.LatencyBounds {
		total += h.Buckets[i]
		buckets[bound.Seconds()] = total
	}
	return prometheus.MustNewConstHistogram(desc, h.Count, h.Sum.Seconds(), buckets, label)
}
