# Reserving before running

## Memory

Two loads took small nodes past `--max-memory`: [rewrites of 1 MiB](bugs/large-rewrites-pass-max-memory.md) at 128 MiB, and [short commands that make such values](bugs/short-commands-pass-max-memory.md) at 256.
On three cores they only grazed the budget. With sixteen workers, as on any large machine, they were far over it.

| Peak in MiB, with `GOMAXPROCS=16` on three cores; single runs unless two are given | Rewrites, of 128 | Short commands, of 256 |
|---|--:|--:|
| Before | 179 | 442 |
| One pool for the buffers that are too large to keep, and a reservation for each costly operation | 175 | 265 |
| **And no more cores than the budget has room for**, with smaller kept buffers | 123, 124 | 238, 240 |

The first two changes were not measured apart. With three workers, 208 rewrites were done in 15 s where 32 to 63 had been, and one got `UNKNOWN` where 20 to 31 had.

- **The pool** (`internal/pool`). Buffers over a share of the budget were dropped after each use, so one write made a dozen copies of garbage. They now go back to a pool, which counts what is idle and holds that to a sixteenth of the budget.
  It does not count what is lent: any `append` can outgrow a buffer and drop it, and Go's live heap already sets the windows.
- **The reservation** (`execute/reserve.go`). Shards heard of each other's use only between steps, so each could fill the whole window. A costly operation now first adds the largest value to one counter.
  That is done only where the window is too small for one such value in every shard, so a node with memory to spare pays nothing.
- **Cores.** I had blamed the large values for all of it. A profile of the heap showed some 30 MiB that go with sixteen workers and shards: their buffers and stacks, and the half-empty spans of each table.

Not built: a pool outside Go's heap, where a buffer that is dropped would leak. The heap check stays, for Lua and TLS. So all that this deleted is the file's own rule for keeping buffers.

### Tenures

A slot's [book of tenures](bugs/many-tenures-pass-max-memory.md) now counts as data, 128 bytes for each that a key names beyond the first, and shrinks as those keys go.
So after 20 restarts of all nodes, the test's 128 MiB took 135,000 of its 220,000 keys and refused the rest, with a peak of 119 MiB where it had been 138. That is a loss of capacity in that corner.
Having the newest owner take old terms over would win it back.

## Disk

A member's word on its room counted the file system's free space, which [another program can take](bugs/two-disks-filled-at-once.md) a moment later.

| Option | Verdict |
|---|---|
| Secure 64 MiB at every start | It is ten lines, but every idle node and every test pays, 64 GB for a thousand. |
| Tell owners only of what is secured | By arithmetic, that holds a cluster with little data to 200 KB in flight. |
| **An owner asks once it has 128 KiB under way. Costly writes wait until a majority says that it has secured the room** | Built, with two flags. The room goes back 22 s after the last such write. A file with 90 MiB of data has it anyway. |

The script left slots down in two runs of four before, and in none of five after. A disk that has nothing left to secure now finds that out before the proposal, and the writes are refused.

**Limits.** A node takes at most a quarter of what its file could have, since others may share the disk. The 64 MiB cover the owners' windows for costly writes, and not a flood of small ones. The first large write after a rest waits for a round trip and the allocation.

**It did not help** [the overfull member](bugs/overfull-member-beside-an-empty-disk.md), which took [a rule of consensus](vouching.md). Light clients beside growing values still waited 0.49 s.
