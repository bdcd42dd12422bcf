# Serving after reboots

## The problem

After a power cut, four of five nodes came back with intact disks and served nothing. A rebooted member cannot prove that its disk is
not an old copy, and the takeover allowed for a whole minority of those. So it needed every member, and on a large fleet some machine never returns.

With t trusted and r restarted members, of which up to m may be old, a takeover is safe when t + r - min(r, m) >= f + 1. No rule can both
go on with any majority and survive any old disk, so the choice is one of m.

| m | Five members need | Survives | |
|---|---|---|---|
| f | three trusted, or all five | two old disks | The old rule. It still applies at once, and for good with `regrid resume --automatic strict`. |
| 1 | any four | one old disk, whatever else is down | **The default, after 5 s.** |
| 0 | any three | none | `regrid resume`, or a setting that is off |

The strict rule is off because on a large fleet some machine never returns. It is a third value of the same setting, so that no two can contradict each other.
The grace lets the fifth member come back, so that a plain power cut keeps the stronger rule. With three replicas m = 1 is the old rule.
All three rows are one function, and it counts only [witnesses](former-members.md), or each would have widened the faults of former members.

`resume` could have been a flag on the slots that lasts until they serve. A node that stays cut off would keep such a flag for weeks, and
then trust a disk that was reverted since. So the operator's word is about incarnations, which a revert changes.

## Time to serve

Five processes on one machine, 16,384 empty slots, all killed and their markers removed. Times are from the start of the last node until
`status`, polled every 0.2 s, shows every slot served. One run each, on 15 cores; the host took 4% of the machine's time in the first
column and 0.5% in the second.

| Back | Grace from each slot's first pre-vote | From the members' return, with no pre-votes meanwhile |
|---|--:|--:|
| Five | 0.9 s | 0.8 s |
| Four | 10.2 s, 8.9 s | 5.8 s, 6.0 s |
| Three, and the fourth 7 s later | 9.0 s | 5.8 s |
| Three, from `regrid resume` | 1.2 s | 1.5 s |

The first slot served after 5.3 to 5.4 s in both. Campaigns take turns, 96 at a time, and slots in their grace kept retrying, so the last
had its first pre-vote seconds late. The core was rewritten between the two columns, so they do not show the two changes alone.

## Peers' notes of a node's last commit

These were built later; see [old-copies.md](old-copies.md#peers-notes). The reasons for leaving them at first:

Peers could remember each node's latest durable commit, and reveal a disk that comes back with less. That would catch most reverted volumes.
But a bare number misleads. Commits start again from 1 on a wiped file, and go back after a revert that has since been made good, so a peer
that was away meanwhile would condemn a sound disk, and that costs a vote just when votes are short. A note must therefore name an
incarnation, and then misses a snapshot from before the node's last reboot. It must also outlast a total power cut, so it adds to every
frame and commit. The limits in `docs/guarantees.md` could not count on it, and do not.

## Wrong guesses

- The owner's grant looked like a free sign: a member whose grant is older than the header's has missed something. But an honest member looks the
  same if power fails again between its naming and its grant, and two quick power cuts would then need `recover`.
- A former member was thought to find the slot's owner quickly. A saga with 200 slots showed one that still held 81 after 15 s: with its
  fellow members gone, it slept 2 s after each new link, and the links lapsed after 1 s. It now asks the placement at once, and took 0.2 s.
