# Which node the engine gives a call

## The problem

When the go-redis package moved onto [the engine](agent.md), it failed four cases of the shared suite that it had passed, and the suite was loosened to let it through.
The reason given was that the engine has no node of its own. That was wrong: each case showed a weakness that the Go client had always had, and had been spared.

| Case | What the engine did | What it cost |
|---|---|---|
| `dead-neighbours`, `forwarded-neighbours` | It kept to its 16 nodes, remembered only the last that had failed a call, and paused after each refused dial | With those 16 and its first addresses dead, it never tried a seventeenth |
| `way-home` | A greeting counted as proof that a silent node was back | A node that greets and serves no key got callers' writes every 3 s, each of which waited for a hedge |
| `balancer` | It tried one listed address after another with a caller's call | 30 ms for each, up to 16, and then it dialled them all for ever |

## The rules now

- **A dial that fails costs no turn.** The call goes on at once, and goes on avoiding the node that last refused it. Each such dial marks a node down, which bounds them.
- **Nodes in use that have all failed are replaced** by others of the list. Those that were replaced are the last choice for a minute, so a long outage costs an address one dial a minute.
- **A silent node must answer a read** of the key that it left unanswered. Any reply will do, since a slot that is down says nothing against the node.
- **Strangers are shunned** once the first listed address has been silent, if only unlisted ones have answered. One is then dialled every 5 s, and one more for each dial of a known address that fails. `CLUSTERDOWN` or `UNKNOWN` ends that for 5 s.
  At first it did not, and on a busy machine `dead-neighbours` failed one run in seven: a slow refusal passed for silence, and the call then stayed with a node that had no majority.

## Options for `balancer`

| Option | |
|---|---|
| Never give a call to a node before it has answered | Every client's first call to each owner would take a hop, for the sake of the few behind a balancer |
| Stop shunning once the known address has been silent twice | By reading: a stall of 30 ms on a busy machine would dial all strangers at once |
| **A stranger for each failed dial of a known address** | The count that the case checks holds however slow the machine is |

The price: a client that was given a DNS name, and whose first owner is frozen, has its calls forwarded for 5 s.

## The rest of that loosening

- **The lease's stopwatch** had been checked with a margin of 400 ms, and then of 20, since a hedge now brings the grant after 30. No code could mend that. The test now loses every reply for 400 ms, and has its margin back.
- **The agent** was spared eight cases, and now one: go-redis has no call that closes a connection which is owed replies. Two were those above. `address-map` needed a flag.
  `late-password` found a bug: a subscriber whose password was retired heard nothing for the whole timeout, and is now told once three greetings have been refused.
  `refused-watch`, `given-id-unconnected` and `reconnected-follower` turn on what only the library sees: its pool, its own errors, and which connection follows which. There the driver does what the manual tells a caller to.
  Letting the agent hand a closed follower's keys to the next was rejected: a deletion that lay unread in the old socket would still be lost.
