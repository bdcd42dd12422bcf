# Storage: a moving window of packed commits

What a commit carries has since changed in [carry.md](carry.md), and the reserve of space in [full-disk.md](full-disk.md).

All figures are from one virtual machine (AMD EPYC, four cores used, virtio disk, ext4) whose disk and other
cores were shared with other work.

## The problem

Every write waits for a commit on three nodes, and the registers that change are scattered over 2 million. The
layout must turn a scattered batch into one cheap sync, without a log that grows with history.

## Three layouts

Commit 0f95c22 has the program (`internal/store/layouts`), with both losers. It writes 2 million 128-byte
registers, churns the file with 4 million random updates, and then commits random batches. Medians of three 3 s
runs. Amplification is `write_bytes` of `/proc/self/io` over the bytes updated. Restart reads everything into
memory after the file was dropped from the page cache, and the result is compared with what was written.

| | Packed extents | Two fixed cells | bbolt 1.5.0 |
|---|---|---|---|
| Updates a second, 32 a commit | 141,000 | 37,000 | 12,000 |
| 256 a commit | 760,000 | 52,000 | 16,000 |
| 2,048 a commit | 1,541,000 | 62,000 | 27,000 |
| p99 of a commit of 256 | 0.53 ms | 5.7 ms | 19 ms |
| CPU for an update, 256 a commit | 0.68 µs | 10.6 µs | 48 µs |
| Write amplification at 32, 256, 2,048 | 3.0, 2.1, 2.0 | 32, 32, 32 | 76, 61, 41 |
| File | 651 MB | 513 MB | 484 MB |
| Restart, median (range) | 0.48 s (0.42 to 0.55) | 0.28 s (0.20 to 1.74) | 0.87 s (0.59 to 1.95) |

Cells and bbolt both rewrite at least a page for each register, so batching hardly helps them. The cells had no
checksums and no atomic commit, and bbolt ran with etcd's free-list settings. Packed extents won by 4 to 25
times over the cells, for a file that is a quarter larger. The packed column is the real store with a simple
carrier that adds one unchanged record for each changed one; the core's carrier does the same by bytes.

Survivors come from memory, in turn, and not from the emptiest extent. That needs no index from register to
extent, and extents come free oldest first, so a stale copy cannot outlive the record that replaced it. The
price is that cold records are rewritten as often as warm ones: amplification stays at 2 under skewed load,
where choosing extents might do better. That variant was not built.

## How to write

Five writers, each with its own file, 32 KiB a commit; medians of three 0.6 s runs of a throwaway program.

| Space | Mode | Commits a second | p50 | p99 | CPU a commit |
|---|---|---|---|---|---|
| written before | buffered, `fdatasync` | 12,400 | 393 µs | 0.76 ms | 122 µs |
| written before | `O_DIRECT`, `fdatasync` | 12,700 | 382 µs | 0.72 ms | 95 µs |
| written before | `O_DIRECT`, `O_DSYNC` | 13,300 | 366 µs | 0.65 ms | 84 µs |
| only allocated | `O_DIRECT`, `fdatasync` | 7,100 | 660 µs | 1.37 ms | 146 µs |
| allocated, first write padded to 1 MiB | `O_DIRECT`, `fdatasync` | 9,700 | 398 µs | 2.33 ms | 101 µs |

- Direct I/O saves about a fifth of the CPU and keeps the page cache free. Latency is the same.
- `O_DSYNC` was a little ahead at 32 KiB and a little behind at 4 KiB (13,000 against 14,400 a second). It would
  sync twice for a commit that spans two extents, so `fdatasync` stayed.
- `fallocate` alone is not preallocation enough: each first write also changes the file's metadata. A
  background thread that writes zeros would hide that, but would put a second thread into code that the simulator
  replays. So the first commit in a new extent is padded to the extent's end. While the file grows, one commit
  for each MiB takes about 2 ms, and the others run at full speed. Large commits are [no longer padded](carry.md#small-registers-beside-large-ones).

## Wrong guesses

- The first interface loaded the file and then chose the incarnation, but the core needs its incarnation before
  it loads. Finding the newest commit is now a step of its own.
- Taking the lowest free extent was expected to be enough for the file to shrink. A test left it 93 extents long
  with two commits live, because one spare extent stayed at the end. Such an extent is now swapped for a hole.
- A file cut back to its label looked like a new one. A new file now has an extent before it has a label.

A digest of all live records in each commit, to tell a torn commit from damage, proved unnecessary: commits are
numbered and each names the oldest one needed, so any gap shows.

## A damaged last commit, or a torn one

A last commit that failed its checksum was taken for torn. One flipped byte in it on two disks, a power cut and one late node then lost an acknowledged
write, in silence. But taking every such commit for damage would make an ordinary power cut under load need an operator. Only the chosen design was built.

| Option | Why not, or why |
|---|---|
| A second write that says "synced" | Either it is a second sync for every commit, or it is missing just when the power fails. |
| Count a member with an incomplete commit only in a takeover by all | Safe, but four of five would no longer serve after two torn commits. A flip in the header also leaves nothing to be incomplete. |
| Zero all space before it is used | Doubles the bytes written. |
| Parity, so that flips can be corrected | Works for a bounded number of flips only. |
| The commit's number in each sector, as some file systems do | A sector of noise would pass for an old one. |
| **A checksum in each sector, of that sector alone** | Old sectors then vouch for themselves. A torn commit has only sound ones, and anything else is damage. It takes 0.8% of the space. |

- **Damage can hide a whole commit**, by hitting its header. So start-up also looks at the sector behind the last commit, and at the first of each extent without a header.
- **It leaves a sign, and does not set the file aside.** A disk that tears inside a sector would otherwise empty every node at one power cut. With a sign, `regrid recover` still has the data.
  The sign is synced before its cause is erased.
- **Sectors of format 3 do not vouch for themselves.** An extent that has held any is zeroed and synced once before its first checked commit. Without that, a torn commit after an upgrade passed for damage.
- **Format 3 cannot have them**, as the previous release must read it. There only the stamp helps, which now names the last synced commit. It is written within half a second of going
  idle, and each second under load.
- A sector that a disk turns into zeros still looks torn. That is a lost write, which the peers' notes are for ([old-copies.md](old-copies.md)).

`BenchmarkCommit/steady` on tmpfs shows the processor's part, with no steal. Three alternating runs took 3.1, 2.4 and 2.7 µs before and 3.4, 2.9 and 3.2 µs after for 2 KiB; for 50 KiB, 17, 12 and 13 against 21, 18 and 23.
A real disk takes over 200 µs. In 25 power cuts of five nodes under load, on ext4, no node showed a sign. That device does not tear writes, though, so torn commits are checked on the fake disk.

`TestNoFlippedBitGoesUnnoticed` used to allow the outcome "torn", and so had this fault written into it.
