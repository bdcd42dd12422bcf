# At a node, a stock client deleted what it had failed to read

**Found by** a tester, which was a model. The manual admitted it: "Those behind a refused one still run."

**How it showed.** A stock redis-py drained a list by a pipeline of `LRANGE` and `DEL`. The list had 1.2 MB, so the node refused the read, which Valkey serves. The `DEL` ran, and 1,200 elements were gone. No fault was needed.

**Cause.** A node started each write at once. The owner refuses a read only later, when the write is on its way.

## The fix

It has two parts, in package `front/bar`. `front/unread.go` joins them to a session. regrid's own clients have a rule of their own, and are left alone, so their retries are as they were.

**A write that can destroy waits** for the commands of its connection that are under way on its keys, and that tell of them. It has its place in the line of replies meanwhile. Later commands of its slot wait behind it, and all others pass.

**A refusal bars its keys**, and such a write then gets `TRYAGAIN`. A command that was not parsed bars all its arguments, one that was too long to look at bars all keys, and an aborted transaction bars those of its steps. More than 4,096 keys stand for all, so that a flood of refusals takes little memory. Any bar stops a flush.
Errors that Valkey gives for the data or the arguments bar nothing, since a program meets those there too. A script's own error does, as the node cannot tell it from a limit's.

Every write counts as destroying but for a list: counters, pushes, `SADD`, `PUBLISH`, an expiry of a second or more, and a few like them. So a counter's pipeline waits for nothing.
A write that is like the earlier one, as a pop behind the same pop or a script behind itself, shows the data itself, and neither waits nor is barred.

A bar ends when the connection is owed nothing and no input is pending. The kernel is asked for that *before* the replies are written. Afterwards, a quick client's deliberate delete would look blind.
So a caller that awaits its errors on a connection of its own is never refused. A shared connection may never be idle. There a bar outlasts all that had arrived when the refusal left, and one second.

## What else was weighed

| Option | |
|---|---|
| Make the whole connection wait | Not built. A thousand pairs of `GET` and `DEL` would take a thousand round trips. |
| Let other keys of the slot pass too | Built first. `TestABoundKeyAndItsLeaseKeepTheirOrderBehindSlowScripts` failed: a read of a bound key passed the release of its lease, and the front cannot know which keys are bound. So such pairs on keys of one hash tag do take a round trip each. |
| Have the owner chain the write to the read | Not built. Chains need ids, and a receipt for each read. |
| Index every command's keys | Not built. The index is made only once a destroying write meets a telling command, so pure reads and counters only count. |

## Mistakes on the way

- A bar stopped a write that had come *before* its refusal, and was still waiting. Each bar now has the place of its command.
- A write that was about to start counted as started, and so kept the reads before it from being refused for room. 20 MB then stayed in a node that had room for 8.
- By reading: a barred script raised a bar of its own, so two scripts in turn could keep a busy connection's keys barred for ever. Such a bar now ends with its cause.

## Cost

One connection to three nodes on four cores, in pipelines of 1,000, in thousands of commands a second. The builds took turns. The machine was very busy, so only large differences count.

| Pipeline | Release 8 | Now |
|---|---|---|
| `INCR` of one key | 176, 164, 242 | 194, 198, 122 |
| `INCR`, `GET`, `EXPIRE` and `TTL` of one key | 164, 173, 219 | 188, 195, 111 |
| Transactions of `INCR` and `EXPIRE` of one key | 181, 141, 228 | 184, 177, 119 |
| `GET` and `SET` of different keys | 74, 71, 71 | 86, 59, 54 |
| `GET` and then `SET` of each key | 94, 92, 89 | 80, 44, 46 |
| **`GET` and `SET` of one key, in turn** (pipelines of 200) | 57, 56, 60 | **1 or less** |

Each pair of the last takes a commit of its own, since the read waits for the write before it. `GETSET`, a script or a transaction does that at full speed.
On a shared connection, a write can be refused for up to two seconds after an error that its caller has seen.

## Tests

`front/unread_test.go`, with random pipelines that are answered in random order, and `bar/bars_test.go`. Four tests of rights and errors now await each reply, since they sent writes behind refused reads.

## What is left

- A write that reaches the node after the refusal has left, and after the connection was owed nothing, runs. It looks just like one that follows a handled error. That takes a pipeline whose packets come slower than the node answers.
- On a connection that has sent `ONCE`, refusals of `ONCE`, `REG.` and `LEASE.` commands bar nothing. Such a program retries by itself, as the benchmark does, and must keep the rules of `clients/SPEC.md`.

## Later

Testers, which were models, found that the rule reached too far, for [a script's own error and `NOSCRIPT`](scripts-own-error-counts-as-a-refusal.md) and for [counters](counter-stalls-a-shared-connection.md), and [not far enough](alike-write-destroys-unread.md) for like commands.
One also timed single runs on a busy machine, at nodes of 256 MiB:

| Stock pipelines | Release 8 | Now |
|---|---|---|
| 10,000 pairs of `GET` and `SET`, on different keys of one hash tag | 0.09 s | 6.5 s |
| 20 connections with 3,000 `EVAL`s each, which [wait for room](node-drops-what-a-pop-has-taken.md) | 0.08 s | 2.4 s |
| The same with `LPOP` | 0.07 s | 1.25 s |

Those costs stayed, until [some were won back](../stock-pipelines.md). Any `GET` can be refused in an outage that its `SET` just misses, so no rule at the front lets the `SET` leave sooner. The owner would have to hold it back, and the others need the owner to bound a reply. Both take a new field between nodes.
