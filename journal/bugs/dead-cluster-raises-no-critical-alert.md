# A dead cluster raises only warnings

**Found by** a tester, which was a model (row N66), on a real Prometheus. With all five nodes dead, or four back on empty disks, no critical alert was pending, and the panel of slots without an owner had no value.

**Cause.** `RegridNoNodes` wanted no target at all, but a dead node's target stays, with `up` at 0. Every other critical rule needs a node that knows of its slots.

**Fix.** `RegridNoNodes` fires when no target is up. The new `RegridNothingServed` fires when those that answer own no slot. The panel counts no answer as no slot.

**What failed.** My first rule looked only at `up`, and so fired where the metrics come without it. The earlier script `balancing-looks-like-flapping` showed that.

**Not done.** Dropping `min(up)` from `RegridSlotsMissing` would page someone whenever Prometheus cannot reach one sound node.

**Cost.** Nodes that wait over a minute for `init` raise the new alert.

**Test.** "every node is dead" in `test/alerts.yml` failed before. The script passes in both cases.
