# The check of every promise, for release 8

A tester, a model that wrote none of the code, listed what the brief and the manual promise. It then recorded what clients
sent and got back while nodes failed under load, and checked that record with a checker that shares nothing with `internal/check`.

**No confirmed write was lost, and no answer in the record was wrong.** One run failed, because followers of a prefix were refused. That and one find from reading are [below](#the-finds).

| Code | Runs | Faults | Calls | Runs that failed |
|---|--:|--:|--:|--:|
| 59918b03 | 7 | 213 | 1,418,004 | 0 |
| 70bbbc00 | 15 | 539 | 2,998,985 | 0 |
| 078525ed | 6 | 229 | 1,193,159 | 1 |
| 905feac6, not in the sums below | 2 | 80 | 467,715 | 0 |

Of those calls 5,177,445 were answered, 418,236 refused, and 14,467 left unknown. 28,564 were unknown at first, and then settled.
The record also has 343,945 repeats of ids, 2.6 million messages of channels, 1.8 million states of watched keys, and 225 exports. 2.4 million replies came as datagrams.
Runs made while the harness grew are not counted. The change of the replicas, and a node's leaving and joining, had one more clean run each among those.

## Repeated after the last fixes

The tester's script ran again unattended, unchanged.

| Code | Runs | Faults | Calls | Result |
|---|--:|--:|--:|---|
| afacb0d8 | 21 | 854 | 6,509,665 | **One run failed**: [an outage hid a read](bugs/outage-hides-a-saved-read.md), and the write behind it had run |
| 929193fa, with that mended | 15 | 636 | 5,842,569 | No violation. That case is rare, so it is the suite's test that shows the fix |

The simulator ran 100,000 fresh seeds twice. At 561ce09a [one failed](bugs/dead-tunnel-passes-for-idle.md), and was mended. At 19c58165, whose engine is the release's, [one failed](bugs/stale-tunnel-costs-an-unknown.md), and is open. Both were `UNKNOWN`s, and neither was unsafe.

## The promises

*Held* means that the record could have contradicted the promise, and did not. *Not checked* means that it could not.

### Of the brief

| | Promise | A record contradicts it if | Result |
|--:|---|---|---|
| 1 | An answered write is on a majority's disks, and survives whatever leaves a majority. | It is missing from a later read. The last reads follow a power cut of all nodes. | Held |
| 2 | Each register is linearizable. | No one order fits all replies: a read is no prefix of the final list, or a call lies before one that had ended when it began. | Held |
| 3 | A write with an id takes effect at most once. | A unique token appears twice, or a count exceeds the calls that may have run. | Held |
| 4 | A retry, or `REG.RESOLVE`, reveals an unknown outcome, and every repeat gets the first reply. | Two replies to one id differ, a settled reply does not fit the order, or a token appears after `NOTAPPLIED`. | Held |
| 5 | A node that is cut off from the majority refuses. | It gives a result to a call that began and ended within the cut. | Held |
| 6 | Contention delays, but is never wrong. | Any of these fails on the hottest keys. | Held, at hundreds of calls a second on a key, not 20,000 |
| 7 | A register has no growing log. | Memory or disk grows with the writes alone. | Not checked |

### Answers

| | Promise | A record contradicts it if | Result |
|--:|---|---|---|
| 8 | After `CLUSTERDOWN`, `TRYAGAIN`, `OOM`, `NOPERM` or `ErrNotApplied`, the write never takes effect. | Its token is in any later state or message. | Held |
| 9 | One connection's commands take effect in order for each key, through retries too. | A pipeline's places fall, or its replies differ from those of a model that runs it in order. | Held |
| 10 | regrid's clients send no write behind a failed read of its key. | Such a write has a result. | Held |
| 11 | A key never has the same version twice, even across a delete. | Two writes report one version, or one version has two values. | Held |
| 12 | `IFVER` applies only at that version. | Another version lies between the named one and the new, or the named one is refused. | Held |
| 13 | `REG.ADD` never crosses its bound. | A sum is beyond it, or a refusal comes below it. | Held |
| 14 | A large value is never torn. | A read has parts of two writes. | Held, at 64 KiB |
| 15 | A command, script or transaction is atomic within its slot, also a script in slices or with undeclared keys. | Two keys that are always written together differ in a reply. | Held |
| 16 | A script that fails changes nothing. | The token that it wrote before failing appears. | Held |
| 17 | `WATCH`, stamps and `Update` lose no update. | Two increments write the same number. | Held |
| 18 | A collection is one register, however large. | A member is lost or comes back, or a count within it breaks 2 or 3. | Held, at 20,000 members |
| 19 | A delete across slots goes key by key, and any error but `UNKNOWN` means that it deleted nothing. | The model's next replies differ. | Held; its repeat after `UNKNOWN` was not checked |
| 20 | Leases never overlap, and tokens rise. | One holder starts while another still counts its time, or has a token that is not higher. | Held |
| 21 | `LEASE.CHECK` and `IFLEASE` pass only while the lease is held. | A list of the tokens that passed falls, or a holder is refused within its time. | Held for `LEASE.CHECK` and `BOUND` |
| 22 | A bound key vanishes when its lease ends, never before. | Its holder finds it gone, or the next holder finds it there. | Held |
| 23 | Waiters get a lease in the order of arrival. | A later one is served first, though the earlier kept its turn. | Not checked, though waiters stood in line |
| 24 | A deleted or expired key stays gone. | It is read after a read that found it absent, with no write between. | Held |
| 25 | No key expires early, and no jump of a wall clock moves an expiry. | It is absent before its time, counted from before the request. | Held. A key that met both a step and a power cut is exempt. |
| 26 | It ends within a second of its time, unless all its members have rebooted. | It is read later than that. | Held |
| 27 | A quota never passes its limit, and a booking is given back once. | A period's grants exceed the limit, or the final count does not fit the calls. | Held under load, without `MoveEnd`, and with one key for each shift |
| 28 | A booking lasts until it is given back or its period ends. | `GiveBack` changes nothing before that. | **Broken** after a restore; see below |
| 29 | With ids, each element goes to exactly one blocking pop. | One comes twice, out of order, or is missing beyond the pops left unknown. With `BLMOVE`, none may be missing. | Held |
| 30 | A channel's subscriber gets each message once and in order, or is disconnected. | One is missing between two that came, or at the end; comes twice; or two subscribers differ on the order. | Held |
| 31 | A subscriber to a key or prefix starts as fresh as a read, never goes back, and gets the last state. | A state is stale, false or older than the last, or the final one never comes. | Held for keys, and for prefixes that were served. **Broken** once by a refusal; see below |
| 32 | `SCAN` and `export` list each lasting key once, and `DBSIZE` counts it. | One of 300 such keys is missing or doubled. | Held; `DBSIZE` was not checked |
| 33 | A backup holds each slot as of one moment. | Taken as a read, it breaks 2 or 15, or has a bound key without its lease. | Held |
| 34 | An import restores keys, expiries and bindings, and no version or token repeats. | The new cluster differs from the file, or gives a lower token. | Not checked, but for 28 |

### Durability

| | Promise | A record contradicts it if | Result |
|--:|---|---|---|
| 35 | Killed processes go on when restarted, and a power cut loses nothing. | 1 or 2 fails, a node exits by itself, or slots stay down or degraded for 100 s. | Held |
| 36 | Two disks may be empty or old, even hidden and after a power cut. | The same. | Held |
| 37 | So may disks that are truncated, have flipped bits, or run beside their copy. | The same. | Not checked |
| 38 | With full memory, a full prefix or a full disk, growth is refused and nothing is lost. | 1, 8 or 9 fails, or a node exits. | Held for memory and prefixes. The disks were filled too briefly to tell. |
| 39 | Nodes leave and join, and the replicas change, while the cluster serves. | 1 or 2 fails meanwhile. | Held, in very few changes |
| 40 | A majority of lost data files never serves as empty; a failed sync stops the node; a reverted virtual machine starts anew. | Such a slot or node gives a result. | Not checked |
| 41 | An upgrade goes node by node, and can go back until it is finished. | 1 or 2 fails meanwhile. | Not checked |

### Waits

| | Promise | A record contradicts it if | Result |
|--:|---|---|---|
| 42 | A key is served with any two of its five members down. | From 1.5 s after two are killed, frozen or cut off, a write fails for 5 s. | Held, in 900 writes |
| 43 | A node without a majority refuses at once. | From 1.5 s into a cut, a refusal takes over 0.5 s. | Held, in 80 refusals |
| 44 | Every command is answered within 1 s. | A node takes longer, with CPU to spare. | Not checked: there was none to spare |
| 45 | A failover or a rolling restart shows other nodes' clients no error. | One gets an error in a lone fault. | Not checked: faults overlapped |
| 46 | A call takes one round trip; an overloaded node serves light clients; a badly connected node unseats no owner; a node catches up over any link. | Timings or counts show otherwise. | Not checked |

### Clients and credentials

| | Promise | A record contradicts it if | Result |
|--:|---|---|---|
| 47 | A call by datagram has the same outcomes as by TCP, through losses, delays and new ticket keys. | Any of the above fails for such a call. | Held; no packet was copied or forged |
| 48 | The go-redis package applies each write once and in order, and gives an id with `UNKNOWN`. | The same. | Held |
| 49 | So does the agent. If it stalls or dies, the caller's own id still settles a write. | The same, while it is killed, frozen or stopped. | Held |
| 50 | So do the packages for Python, JavaScript and Java. | The same. | Not checked |
| 51 | A wrong clock can get an id refused, but never makes it run twice. Nor does the end of the retry window. | 3 fails while the nodes' or the agent's clock steps, also with a window of 3 s. | Held |
| 52 | A user gets nothing beyond its rights, by any way. | A reader's write, or its read of another prefix, has a result. | Held |
| 53 | Passwords and rates change while the cluster serves. | 3, 8 or 9 fails meanwhile. | Held; that the old password stops working was not checked |
| 54 | Listed scripts, the limits of sizes, and clients' refusal of another cluster. | A call beyond them has a result. | Not checked |

## The finds

**One watched key shuts its user out of any prefix without a tag, on nodes of 1 GiB with credentials.** A user who holds any watch must leave free as much as it asks for,
so 1 KiB and twice 16 MiB do not fit in 32. In the other order both work. So a service with both runs until the nodes restart and its key watches return first.
In the failed run no follower got a state in the 20 s from a power cut to the end. That record lacks the error's text, but a repeat and three shorter runs showed the refusal at two or three nodes each.
One node and two commands showed it both times, and with 2 GiB it passed. It is [mended](bugs/one-watched-key-shuts-out-a-prefix.md).

**A backup that is taken after the clocks have stepped forward restores a `Quota` whose bookings are void.** `GiveBack` then changes nothing,
and the units stay used until the period ends. The scripts know a period by its `PEXPIRETIME`, which the hash of bookings notes. But an export
gives a relative expiry the time that it has left, so the restored count has another end. A step of 1 s showed it both times, and without one it passed.
`QuotaUntil` is not affected. It was found by reading, not by the record.

## Method

Five or seven unchanged nodes ran with TLS and users, each with its own network, boot id, monotonic clock and ext4 volume. A power cut dropped all that was not synced.
An old disk was put back beneath the file system, so that nothing gave it away. Nodes, two agents and about 200 callers shared four cores, at times with a second such cluster.

Every kind of work went by seven ways at once: the Go client with datagrams and without; the go-redis package as a plain and as a cluster client;
stock go-redis through each agent, in RESP2 and RESP3; and stock go-redis straight to a random node. Only quotas and `Update` were the Go client's alone.
One in twelve of the Go client's calls had under 40 ms, to leave outcomes unknown. A tenth of the lone writes had the caller's own id, and were sent by two ways at once, and again up to 3 s later.

Up to four series of faults ran beside each other, for 45 s a run:

| Of | Faults |
|---|---|
| Processes | Kills of one to all, orderly stops, pauses of one to three, stutters, hung disks |
| Disks | Reboots, power cuts, empty disks, old copies, hidden old disks, those in a power cut, and one beside two members that were behind |
| The network | Cuts, one-way cuts, a bridge, lost packets, lost replies, lost datagrams, resets, narrow links |
| Wall clocks | One or two by up to an hour, all by up to 10 s, all apart, the agent's by an hour |
| Clients | The agent killed, frozen and stopped; all callers frozen; new passwords and ticket keys |
| Limits and members | Full memory, prefixes and disks; rates; a node that leaves and joins; three replicas and back |

No search for an order is needed. Each append has a unique token, so the final list is the order, and counts and versions are their own.

## Does the checker catch anything?

- After each clean run, one line of its record is falsified for each of 35 rules, and that rule must complain. Since a false line can still be a possible one, up to five places are tried. All 945 were caught.
- A stock client that resends writes without ids, beside lost replies, must show doubled tokens. It did each time that it had a short timeout.
- Putting all five disks back must show lost writes. It did each time, and the first such run tripped 20 rules.

## Mistakes in the harness

- It took a score for a changed reply, when one try had RESP2 and the repeat RESP3. It now compares their text.
- It awaited a wholly healthy status after faults. With two clusters on four cores, a node once stayed without slots for its late answers, as the manual says it may. It now awaits what the manual asks before the next disk may fail: all nodes up, and no slot degraded.
- It expected the last state for followers of a prefix on nodes of 160 MiB, which have too little room for one. There it now watches the keys by name.
- Its first resending client resent nothing that had run, and its first attempt to fill the memory never did. Both showed in the totals.
