package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/quota"
)

// This file tells of prefixes and hot keys, whose names are not for everyone.

func (h agentHost) Prefixes() *quota.Accounts { return h.core.Prefixes() }

// CollectKeys gives the metrics that name keys or their prefixes, as far as a user may see those.
func (n *Node) CollectKeys(out chan<- prometheus.Metric, user *acl.User) {
	labelled := func(name, label, help string) func(text string, value float64) {
		desc := describe(name, help, label)
		return func(text string, value float64) {
			quoted := strconv.Quote(text) // A label must be UTF-8, and a key may be any bytes.
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, quoted[1:len(quoted)-1])
		}
	}
	keys := labelled("prefix_keys", "prefix", "Keys with a prefix that this node holds.")
	memory := labelled("prefix_memory_bytes", "prefix", "What they take, with their receipts.")
	receipts := labelled("prefix_receipt_bytes", "prefix", "The part of that which is receipts, or deleted keys that are kept for theirs.")
	charged := labelled("prefix_charged_bytes", "prefix", "What counts toward their limit: their memory, and room for the expiries that they lack.")
	limit := labelled("prefix_limit_bytes", "prefix", "What they may take here before their growth is refused.")
	full := labelled("prefix_full", "prefix", "1 while they take that much.")
	for p, use := range n.data.core.Prefixes().All {
		if !user.MayMeasure(p.Text) {
			continue
		}
		keys(p.Text, float64(use.Keys))
		memory(p.Text, float64(use.Bytes))
		receipts(p.Text, float64(use.ReceiptBytes))
		charged(p.Text, float64(use.Charged()))
		if p.Limit != 0 {
			limit(p.Text, float64(p.Limit))
			full(p.Text, float64(oneIf(p.ReachedBy(use.Charged()))))
		}
	}
	peak := labelled("hot_key_peak_per_second", "key", "Operations in a key's busiest second here, for the hottest of the last hour.")
	for _, p := range n.agent.Peaks() {
		if user.MayUse([]byte(p.Key), acl.Read) {
			peak(p.Key, p.PerSecond)
		}
	}
}
