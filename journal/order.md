# A connection's order when requests are sent again

## The problem

Seed 111249049 of [the simulator](simulator.md) had a read see the write that its connection sent after it. An owner had turned the read away, come to serve that epoch, and run the write. 80ced39 made
that one owner refuse instead. That fix was sound, but the router still rested on things that nobody had written down:

| It assumed | True? |
|---|---|
| An owner that turns a try away never runs a later one in that epoch | Not in a shard that awaits its slot. Nor must it be in a slot that `recover` founds anew, which may repeat an epoch. |
| An owner's word that a write has not run is final | **No, since 3a81767**, which lets an owner serve before its sweep is chosen. |
| A link loses no frame and then delivers the next | Yes, of TCP and of tunnels. But [safety](../internal/server/paxos/README.md) assumes less, and the simulator left order unchecked in the two seeds of five whose links break that. |

**The second was another wrong answer**, found by reading. A write reaches only its owner's disk. The next owner lacks it, takes the resent read, and has no room for the resent write, which ends as `UNKNOWN`.
That owner dies, and the third finds the write. The read is sent again with no warning, since the write has left the queue, and sees it. `TestAResentReadDoesNotSeeALaterWriteThatWasGivenUp` fails at 80ced39.

These ways were read, and were closed already:

| Way | Why not |
|---|---|
| An epoch that is learned before its owner serves it | A route's epoch comes from the event `Serving`, or from an `Owns` that goes back to one. A leader that stops serving never starts again. |
| The heir's tenure against `Has` | Both change within the move, in which no frame is read. |
| The local queue | It is emptied in order, before the next input. |
| The driver's queues at the move | The first shard's requests are sorted into the others under the lock that new ones need. |
| Tunnels and relays | A tunnel ends at its first gap, and shares its frame numbers with the direct link, so an overtaken try is dropped. |
| Shards beside the previous release | Slots spread only once the upgrade is finished. |

## Options

| | Verdict |
|---|---|
| Keep the owners' rules, and add one for each case | Every change of an owner could break the router again, as two had. |
| When a request ends, search the queue ahead of it | Watches and operations that are put off stay at the head, so each reply would pass thousands. |
| A mask of 64 bits on the request ahead, for the streams that have passed it | It takes constant time, but a false match turns a failover into an error. |
| A table of all requests by stream | A look-up for every request. |
| **List only the requests that have been passed, once each** | Exact. A request that ends at the head of its queue costs one more test of a flag. |

Only the last was built (`forward/order.go`). A request that ends, and may have run, bars the earlier ones of its stream from being sent again. And all that precedes a write in doubt now counts as in doubt, so that it
is warned of that write. The shard's refusal is gone, and so is the separate rule for writes without ids. A lone request that reaches a shard too early now succeeds, where 80ced39 gave `TRYAGAIN`.

`BenchmarkOperations/rush` took 3.9, 4.2 and 5.1 µs a request before, and 4.3, 3.8 and 4.7 after, in turn on crowded cores. That shows no cost, but could hide one of several percent.

**A forwarder of 8df9e75 has no such guard**, and its own owners served only after the sweep. So until an upgrade is finished, new owners wait for that too. It costs those takeovers a round trip and a sync.

## What the simulator can see

It now checks order over all links. That changes no random choice. An owner that lies was a throwaway patch: it turned away one try in 12, called one answer in 12 interrupted, and refused a quarter of the resent tries.

| Router | Owner | Seeds | Unsafe |
|---|---|--:|--:|
| 80ced39 | Real | 2,000 | 27 |
| New | Real | 11,000 | 0 |
| New | Lies | 12,000 | 0 |
| New, but a try that was turned away gets no warning | Real | 4,000 | 0 |
| | Lies | 2,000 | 55 |
| New, but a write with an id that is given up bars nothing | Real | 4,000 | 0 |
| | Lies | 2,000 | 0 |

So lost frames test the main rule about once in 75 seeds, and the two rarer halves rest on their stories, which `sim/mistakes` holds to that. The lying owner was not kept: it found nothing, and needs a switch in the server.
With it, 51 of the 12,000 seeds got no result for a last request, which is about what its refusals should cause.

The checker had a gap too. It kept a write with no known outcome from landing after a later command of its connection, but not from landing before an earlier one. The search now does both. The replay of hot registers still does only the first.

## Wrong guesses

- I took the second fault for one of 8df9e75 too. There its story never gets a refusal, which led to the early serving, and so to the case of mixed releases.
