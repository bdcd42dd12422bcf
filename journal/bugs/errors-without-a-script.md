# Reports of errors and waits that did not show, or break no promise

Parts of rows 64 to 66, reported by testers (models) without a script. Each was run once, with five nodes on three cores, and eight clients that alternate reads and writes with ids.
That is far less than the loads of the reports, so "did not show" rules nothing out at 300,000 commands a second or on 1,000 nodes.

| Report | What was run | Result |
|---|---|---|
| Joins fail reads | 25 nodes join | No error in 3,981 commands. With 65 the cluster [does not settle](crowded-joins-never-settle.md), which may be what the report saw the start of. |
| `status` costs a node its slots | 20 calls at one of 30 nodes | No takeover and no error; the longest wait was 0.04 s. The report had 1,000 nodes. |
| Errors while sharding | `regrid shard`, writes without ids | No error in 11,327; 0.17 s |
| A site is lost | Two of five frozen at once | No error in 10,276; 0.06 s. The report's 2.3 s are a client's hedges at 300,000 a second. |
| Behind large values | 100 more clients rewrite 200 KB each | No error of either kind; 0.68 s. A catch-up that the majority needs and that is not hurried [did show, and is mended](narrow-link-stops-the-cluster.md). |
| Packet loss | 3% on all peer links, and then a kill too | No error in 14,359; 0.51 s |
| | 10% | 20 errors in 793, all within 0.85 s. TCP waits 200 ms and more for each lost packet. No promise is broken: the errors are in time, and faults overlap on every link. |

Two were only read:

- **A slot is refused after it is back.** Beyond 64 nodes, a node that does not hold a slot rests between its searches for the owner, so that the members can finish their takeover. The manual gives the limit, and `sim/crowds_test.go` plays it. So many nodes do not run on three cores.
- **A subscriber was 7.7 s behind.** A node closes a subscription 3 s after the start of its first failed read, [which had been later](late-replies-in-pipelines.md). The report's client went through several failing nodes in turn,
  and each has its own 3 s. No promise bounds their sum.

Wrong clocks and filling disks were not run here.
