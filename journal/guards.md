# Pinning the guards, and a second reading of the core

Five safety guards of the old core could each be deleted with every test still passing. The question was what kind of test would notice.

## What catches a deleted guard

| Option | Result |
|---|---|
| Seeds | Not searched again. They had missed all five in 1,200 runs, and each needs one particular frame to be lost or repeated, and then a failover. |
| Direct tests of `paxos`, on a rig with no timers | 0.1 to 0.2 s for all. They show the broken invariant, but not whether a client could see it. |
| Simulator stories with a tap on the network | About 10 ms each. They show what a client sees. |

Both of the last two are kept. The stories gave each guard's symptom:

| Deleted guard | Symptom |
|---|---|
| An accept must be above the effective ballot | A stale read. It needs a member that is behind, since `through` covers for the guard otherwise. |
| A drop must not be below what is held | A lost write. The emptied member counts as accounted for, so the automatic permit lets one old disk decide. |
| A tombstone waits for its header | A version that repeats. |
| A drop waits for its header | No wrong answer, but a slot with no quorum after one failure. |
| A sweep must not be below what is held | None. A digest comes back only if a register comes and goes, and the engine changes the header in between. At the level of `paxos`, which allows a removal without that, a removed register comes back. |

Passing tests said little by themselves. Of 40 one-line mutations of `paxos`, the first direct tests missed 15, mostly where two guards cover for each other, such as
asking only trusted members to confirm and counting only their answers. Tests that look at the guard's own effect now catch 39. The last is forgetting a lost
peer's open questions, which only frees memory: its answers count for nothing until it has shown its grant again.

## Faults found by reading

None gave a wrong answer. Half a minute of each fuzzer (115,000 and 387,000 inputs) had found nothing.

| Fault | Why the simulator missed it | Cure |
|---|---|---|
| A member with a hung disk was still sent every accept, and held an answer for each batch: 7 KB after 2 s and 28 KB after 8 s, with one caller. | It does not watch memory. | The owner leaves a stalled member behind. Sending refusals ahead of the sync was rejected: one could overtake the answer to a sweep, and the owner would take the member for current. |
| One list of refused slots served both accepts and confirms, so a refused accept hid a good confirm. With a bare majority the read waited for the next write, or for the tenure to time out. | A refusal is a lawful answer. | A list for each. |
| A suspect that was heard again left campaigns, retry counts, graces and permits behind. | They affect only speed. | `PeerCleared` follows it again. |
| A peer's highest possible epoch, or a second key in the header's space, led to a panic. | Its nodes send nothing malformed. | Both are refused. |
| Each free round could keep 32 KiB, and there can be 65,536. | It does not watch memory. | 16 MiB for all. |
| Each page of a takeover searched all busy tenures. | It has few slots. | A time for each slot. |

Those fuzzers start from one state. `FuzzStep` mutates a real message and sends it at any point of a slot's life, and found four more, each within a minute:

- A header could name a member twice, which then had two votes. Such a header, or permit, is now refused.
- A grant from a later epoch made the owner name that member again for ever. Such a sweep is now malformed.
- A part that a member already held was left out of the hash's check and then stored anyway, so a garbled copy could replace a sound one.
- A member that has been given a ballot above its owner's can never be swept, and the owner tries again without a rest. That stays: it takes a peer that lies, and a
  rest after each full listing would starve the copying of a busy large register, which may need two.

The simulator itself had one: it took frames of up to 24 bytes for heartbeats, and those had grown to 30. So scenes that end after a few frames were counting heartbeats too.
