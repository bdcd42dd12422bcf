# One price and one reserve at the brim

## The problem

A member at its brim refuses growth, and nothing withdraws a proposal. So an owner that guessed its members' room wrong left a state that no majority would take, and every takeover adopted it again. That key was then down for reads and deletes too, and often its whole slot.

Each bug of this kind had mended one guess: [a burst](bugs/small-writes-at-the-brim-stop-a-slot.md), [a new link](bugs/restart-beside-full-disks-stops-slots.md), [an absent key](bugs/delete-of-an-absent-key-stops-a-full-slot.md). But other slots can always fill a member while a proposal is on its way.
`TestAWriteThatMeetsTheBrimUnforeseenStopsNoSlot` stages just that, and no owner could foresee it.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Each member grants each owner a number of bytes, in its frames | A grant must outlive the link, the owner and the member's restart, since a takeover finishes what was proposed under it. So members need room that is pledged to nobody anyway. Release 7 grants nothing, so every present rule would stay beside the new one. |
| The owner prices the sealed change, and drops it if it is too dear | Its replies have been made by then, so it must end its tenure. And it still goes by an old frame. |
| A takeover withdraws a state that only a minority has | It can know that only if all members answer, and it is a change to Paxos. |
| A member takes every fresh proposal, as it does in memory | A full disk in a minority would use its reserve up for slots that do not need it. |
| The owner says in a catch-up that it needs the member | It is a new message, behind the finish, and leaves out a candidate's own copy. |
| **The member sees for itself that the slot has no majority with room** | It has the header and its fellows' last frames. Nothing new is sent, so it works beside owners of release 7. |

## The rule

It is all in `paxos/room.go`. From the brim, at eight tenths of the disk, a state has a price: nothing unless it grows, and else all that it writes. The next tenth is a reserve, which pays for the states of slots that have no majority with room.
The simulator holds each proposal against the same price, and fails a run if an owner that had heard of a full majority proposes anything that is not free.

It replaces two rules:

- **The warning.** Owners were told of the brim a 32nd early, so that what was under way would fit. With the reserve in place, the planted mistake of no warning could no longer be caught, so the warning went.
- **Undoing lost writes**, which [guessed from ballots](bugs/lost-delete-stays-at-the-brim.md) that a state only restored what a takeover had left out, and took no state of several pages.
  A member beside a majority with room now stays behind in that case, as it would at the slot's next growth, until it is needed.

A full member that is behind can also stand in for a dead one if what it lacks fits in that tenth. The file's own tests pass with the brim put at nine tenths, so a pass fits there.

## What stays with the owner

It still paces its writes by the members' way to the brim, waits until they have secured their room, and counts no member whose link has only just begun. Members of release 7 have no reserve, and a reserve that every burst drew on would soon be gone.
The two planted mistakes about new links are therefore caught only beside members without one. Once release 7 is no longer served, that rule can go.

The register still judges an operation by its own rule before it is sealed, since only then can it be refused alone. So room is not yet decided in one place. But a wrong guess now costs some of the reserve, and not the slot.

Memory has no reserve. A member takes every fresh proposal there, and refuses only copies.

## Cost

Below the brim an accept makes the same comparisons as before. The peak's plain writes, in `BenchmarkPeak/writes`, took 3.3 to 5.1 µs before and 3.3 to 5.2 after, in six runs each in turn on a busy machine. The medians were 4.3 and 4.3, and the bytes were the same.
