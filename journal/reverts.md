# Noticing a revert with memory

A virtual machine that is put back to a snapshot with its memory [lost acknowledged writes](bugs/reverted-with-memory.md), and nothing among the nodes can tell that from a pause. Only the hypervisor knows. This is how a node asks it (`internal/server/generation`).

## Where to ask

The rule is that **the generation is read after bytes are made, and before they leave for a peer.** Bytes that pass were made before the snapshot, so they are a late or repeated frame, which the protocol allows.

| Place | Why not |
|---|---|
| Where the marker is advanced, after each sync | A confirm for a read makes no commit. |
| A timer | A takeover takes a few milliseconds. And a guest's monotonic clock shows no gap at a revert, so "read again if much time has passed" never fires. |
| Only at handshakes, since a revert breaks TCP | Not on a link whose other end was paused meanwhile. That is just the member which missed the write. |
| Before each reply to a client too | A reply already waits for a majority's answer to a later frame. |

## Which signals

A first prototype read QEMU's id. It stopped the loss when a new QEMU loaded the snapshot, and lost the write when `loadvm` ran in the old one, which keeps the id.

| Signal | Decision | Why, by its source |
|---|---|---|
| vmclock's generation counter | First | Firecracker raises it before the machine runs, and it is one load from a mapped page. |
| vmclock's disruption marker | Where there is no counter | QEMU raises it at every load, so it also sees a revert that keeps the id. |
| **The ACPI event of QEMU's `vmgenid`** | Second | Found in `vmgenid_post_load`, which raises event 5 at every load, whatever the id. Linux's driver ignores it if the id is the same, but `/sys/firmware/acpi/interrupts/gpe05` counts it. That needs no rights, no driver and no new QEMU. |
| QEMU's id, through fw_cfg | Third, or by choice | It misses `loadvm`, but ignores migrations. |
| The kernel's line "virtual machine fork" | Last | It comes late, 80 ms in one trial, so a node that has a link at once can still vote. But on Hyper-V, VMware and Xen there is nothing else. It costs the unit `CAP_SYSLOG`. |
| The id through `/dev/mem` | No | It would be exact on those three. But the node would need the right to read all memory, and Debian's kernel restricts that device anyway. |
| The uevent `NEW_VMGENID` | No | Linux had it in 6.8 only. It is as late as the line, and a process that starts later cannot see it. |
| The generation of the vDSO's `getrandom` | No | It also changes every minute. |

A node uses one source, since each sees what the later ones would see on its machine.

**The event's count has two gaps.** The count rises only when the kernel takes the interrupt, and another processor may run the node before that. But the same file shows the device's status bit, which QEMU sets before any processor runs, so a waiting event is added.
And the kernel prints the count before it reads the bit, so an event that is handled in between is in neither. Reading the file twice closes that at twice the cost. Reading `gpe_all` afterwards does it with no exit, as that count rises before the bit is cleared.

**Migrations.** The two signals that see every revert also fire at a live migration, and they are the default all the same. A needless reboot of one node costs seconds of a degraded cluster, and a missed revert costs a write.
The price is that a slot with a bare majority stops if one of those migrates, until the rest are back or `regrid resume` is run. To keep a migration from needing a supervisor, the process replaces itself and does not exit.

## What the node becomes

It starts as after a reboot: the marker has the generation, and counts only in its own. So it is at worst a hidden old disk, within the guarantees for those.

| Option | Why not |
|---|---|
| Make it a *sign* of an old disk | Saving and restoring every machine, which loses nothing, would erase every grant. |
| Hash the generation into the boot id, as the prototype did | The first start of this release would count as a reboot, and so would the way back. With one node of three down, that stops the cluster. So it is a word of its own behind those that ed15fc2 knows, and zero agrees with any. |
| Hash it into the id of the monotonic clock | The same, for the ages of leases. The marker keeps an *era* instead, which is zero until a revert has been seen. |
| Stop cleanly | That would write from a memory that is out of date. |

## Cost

A slow source cannot be skipped without a race, but it can be shared. Each link notes how many readings had begun when it was given its last frame, and any later reading serves it. So a step's frames to all peers take one reading, however many requests they carry.

| One reading; three runs of 3,000 | Under emulation | Exits to QEMU under KVM, by the sources |
|---|--:|--:|
| A read of `/dev/zero`, for scale | 1.7 to 3.2 µs | 0 |
| `kernel-log` | 3.7 to 4.5 µs | 0 |
| `qemu-event` | 15 to 19 µs | 2 |
| `qemu-id`: 56 bytes from the start | 12 to 21 µs | 2 |
| The prototype's 16 bytes at offset 40 | 8 to 15 µs | 42 |

The kernel skips to an offset with one port read for each byte, but reads the rest with `rep insb`, which KVM serves in one exit. Emulation has no exits, so it cannot show that gain. **Nothing was measured under KVM.**

To see what sharing leaves of that, a build's source spun for 15 µs at each reading. Three nodes and the generator shared three cores, with data on a tmpfs. Three runs of 4 s each, in turn:

| | No source | 15 µs a reading |
|---|---|---|
| The rush at 20,000 a second: µs of the nodes' CPU an operation | 79, 83, 82 | 85, 88, 88 |
| Its p50, in ms | 0.97, 0.87, 0.82 | 0.87, 0.96, 1.01 |
| One caller: p50, in ms | 0.31, 0.29, 0.29 | 0.30, 0.28, 0.32 |

So it takes about 7% more CPU at a rate so low that steps are small. With no source, a frame costs two atomic loads. The full rush was not timed.

## Trials

`scripts/revert-under-qemu.sh`: QEMU 7.2 with emulation, and Linux 6.12. One run of each.

| `--generation` | Event | n1 and n3 | With n2 back |
|---|---|---|---|
| `none` | Revert, new id | **Old value** | **Old value** |
| `auto`, which took `qemu-event` | Revert, new id | Wait | Saved value |
| `auto` | `loadvm`, same id | Wait | Saved value |
| `auto` | Migration | Wait | Saved value |
| `qemu-id` | Revert, new id | Wait | Saved value |
| `qemu-id` | Migration | Saved value | Saved value |
| `qemu-id` | `loadvm`, same id | **Old value** | **Old value** |
| `kernel-log` | Revert, new id | Wait | Saved value |

That QEMU has no vmclock, which was tried only on a file with its layout. In the last row the guest had to make new links first, so its race did not show.

CI has plain files in the hypervisor's place: `TestANodeThatStartsOnARevertedMachineLosesNoWrite`, `TestANodeThatWakesOnARevertedMachineStartsAnewWithoutItsVote`, `TestAFirstGenerationCostsNoVoteInAnUpgradeOrOnTheWayBack`, and the transport's `TestARevertedMachine...`.
To the simulator such a node is a hidden old disk, which it has already.
