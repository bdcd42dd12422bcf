# Going round an owner that is behind

## The problem

On two cores a node, the rush keeps the nodes 87% busy. Hot slots start out uneven, and one node is often a little slower than the rest, so one is over its capacity
and sets the whole tail. Moving a slot takes a second or two, and shifts a third of a node's load. But over half of a request's cost is its own socket's, and any member can take that over by forwarding.

## Options

The rush at 300,000 a second on two cores a node, three runs of 10 s each. The p99 is in ms, and steal was under 1%.

| A call goes through another member | p99 | Calls that went round |
|---|---|---|
| Never | 36, 8.2, 7.6 | |
| If the owner owes 1.3 times as many replies as another node, and 16 more (1409e2a) | 5.6, 4.3, 5.0 | 1% |
| **With a chance that rises at each late reply of the owner's, and falls at each other** | 5.3, 4.6, 7.0 | 1 to 2% |

Counting replies acts sooner, and may be a little better. But it works only in the generator, whose worker stands for hundreds of clients. A real client with one call at a time has nothing
to count. One with many sends them in batches, which cost the owner little, so the rule would have fired just where it is useless. Waits are known to every client.

- Late means over 1.25 times the client's median and 0.5 ms more, so nothing goes round when all nodes are slow, or when there is only one hot key.
- Only a call that would travel alone goes round, and only through an idle connection. Replies come in order, so a slow owner would otherwise hold up another node's batch.
- Nothing is sent twice, and at most half go round, so the rest still measure the owner.

**The generator flatters this.** Its worker learns from thousands of replies a second. Each of 40,000 separate clients would hear from an owner once or twice a second, and so would follow a node that
stays slow for seconds, but not a shorter lapse. That was not measured. Real traffic of that kind lies between `--route owner` and `--route direct`.

## What went wrong

A node that had just been thawed was up and had no late replies yet, so it was taken as a way round. The longest wait of that second rose from 8 to 16 ms to 66 to 104 in five runs of six.
A node that was lost now counts as behind until its own replies are in time: 8, 13 and 8 ms.

## Large replies

A profile of 256 KB reads had 12% in copies that the direct path does not make. 2 to 6% of the reads went round a late owner, and each was then copied eight times, five of them by that owner.
So a reply of 16 KiB or more never counts as late. On three nodes of one core, `--route direct` took 135 and 146 µs a read, against 153 and 194.
With the rule itself no read went round, but the host's swings were as large as the gain: 149, 131 and 137 µs, against 133, 150 and 162. What remains is the kernel's, by three quarters.
