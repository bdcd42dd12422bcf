# Readiness, and what the status blames

## The problem

`/readyz` passed once a read reached a majority. An empty node forwards such a read within 50 ms of its start, so a rolling replacement that waited
for it could wipe a majority before any slot had been copied.

## Options

All were argued; only the last was built.

| `/readyz` means | Trouble |
|---|---|
| `regrid status` is content | One dead node, or any move, makes every node unready. The manual had told users to point load balancers at it. Each probe asks every node. |
| The node holds its slots and is trusted, by its own view | A member sees a header when it accepts it, not when it is chosen, and cannot see how the other members are. |
| Its slots can spare a member, at every probe | With three replicas, one failure makes the other two unready. |
| **The owners say that it has stored all its slots, none is moving, and each can spare a member; once true, it stays so for the run** | A later failure of another node does not show here. That node's own probe shows it. |

A node asks only its neighbours, and only after its own view agrees, so a mass restart causes no storm of surveys. `/servingz` keeps the old meaning.

## Causes before symptoms

The status knew only what owners saw: a member that is unreachable or behind. A full disk, a stalled disk and another protocol version all look like that, and its
advice was to check the network. Now each report has the node's protocol, its room and the time that its latest commit took or has taken so far. A node with such a
cause is named for it, and its symptoms are left out. The control calls have no version, so a new node can survey old ones. An old node cannot be taught
that, so the command notes when one has answered.

With fewer nodes than replicas the last line is `Short of copies`. We kept exit status 0: the operator asked for that state with `--force` or `--lost`, nothing
passes by waiting, and scripts that wait between steps would hang. A metric and an alert cover it.

## Name lookups

A peer's dial had 500 ms, lookup included, while a dead name server costs 5 s. A longer limit for the lookup alone would not have helped joins, whose whole call has 2 s.
So a lookup outlives the dial that began it, and a later dial uses the last answer if a fresh one takes over 500 ms.
