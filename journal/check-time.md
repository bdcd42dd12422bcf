# A check of expiries, reverts and the retry window

By a model that wrote none of the code. It then mended what it found, and nobody else has checked those fixes. Nodes ran on three cores of a busy machine, built by `scripts/build-with-clock-faults.sh`.

## Found

| What | Now |
|---|---|
| [A power cut soon after a forward step of the clocks](bugs/cut-after-a-step-ends-keys.md) ended keys early. On full nodes, so did one at any time after it. | Mended |
| So did a step that was partly taken back, in three ways | Mended, but for two stated limits |
| On nodes that are full at `upgrade finish`, keys stay in format 5. A step and a power cut then ended 458 of 1,492 early. | [Mended](expiry.md#keys-that-are-not-converted) |
| [Tenures take a small node past its budget](bugs/many-tenures-pass-max-memory.md) | Open |
| Behind a narrow link, 31 of 200 ids got only errors and then `IDEXPIRED`, the first 13 s into a window of 8 | The manual's rule allowed that, and now says it outright |

## Held

| Promise | What was run | That the check can fail |
|---|---|---|
| No lease or expiry ends early, comes back or is over a second late, beyond an outage; leases never overlap | Six runs on four nodes: 2,670 expiries, 1,729 leases, 3,095 contended grants and 1.1 million reads. 20 power cuts, 20 steps of all clocks, reboots, restarts, pauses and wrong clocks beside a dead node, reverts and one move. One run had TLS, and one went through an upgrade. | ed15fc2 ended 4 keys early in one of its three runs |
| The same, early ends only | The simulator: 300 seeds with forward steps and 300 with any, among cuts, moves and stopped clocks; 500 seeds of `TestLocksKeepTheirEndsThroughRandomFaults` | Without anchors, 27 of 60 fail |
| Ends stay through an upgrade | 85,000 timed keys that filled ed15fc2: up, back, up, the finish on full nodes, reboots in turn, a step, an export and an import. None of 1,492 was early, and no expiry was over 0.4 s late. | The next step, a power cut, showed the third find |
| A reverted node makes no majority | 26 reverts by a file, under load and beside a dead node, with 7 million answers checked. 16 had TLS: frozen with its links intact, running, in its start, or twice in a row. Five came in the first start after ed15fc2, and five before going back. | With the file left alone, 3 of 3 served |
| The same | `scripts/revert-under-qemu.sh`, with a new id and with the same | `none` lost the write |
| No `IDEXPIRED` within the window | Slow disks of 1.3 and 2.5 s: 0 of 200 each. Overload and three narrow links: none sooner than 10.8 s, and no id ran twice. | ed15fc2 gave 78 of 200 |
| All answers | `regrid chaos --wrong-clocks`: 34 faults and 192,149 commands | |

Of nine retired scripts, six pass. `import-moves-a-quotas-end` could not run from its copy. `lease-late-without-all-rebooting` shows the stated limit, since every holder reboots.
`step-after-a-cut-ends-keys` gets 20 refusals and demands the value. That demand is wrong: machines that boot with the time at which they went down leave the same disks and clocks, and there the key has expired.

## The tests that format 6 changed

| Change | Looser? |
|---|---|
| Two stories of two clocks restart their nodes first | No. Their checks are the same, and the restart restores what they are about, two clocks with no third. The case that they left has `TestOneWrongClockIsOutvotedBesideANodeThatHasGone`, which demands more. |
| `TestABackupHasNoShiftThatAPowerCutHasUndone` runs only in format 5 | It left format 6 untested. `TestABackupOfATermHasNoShiftThatAPowerCutHasUndone` now has that. |
| So does `TestAWriteKeepsTheOutageOpenWhileTheClocksDenyIt` | Yes, by design: format 6 refuses the key for the outage's length, where format 5 ends it on time. `TestAWriteUnderSlowClocksLetsNoTermBeServedPastItsDeadline` now holds it to that. |
| `TestABackupHasTheEndThatTheCountdownGives` expects 250 ms more | No. It is still exact, and that is the key's margin. |

## Not run

A real revert with TLS or under load, any source but a file and `qemu-event`, and KVM. A monotonic clock that stands still, outside the simulator. Five replicas under wrong clocks, full disks, and the cost of anchors in speed.
