# Three outputs misled a newcomer

**Found by** a tester, which was a model.

| It said | The trouble | Now |
|---|---|---|
| `recover`: pass a list to `regrid import --slots` | In a slot that is not empty, that brings back deleted keys. Only the manual said so. | It warns, as does `resume --accept-data-loss`, which had the same gap. |
| `status`: "Watch for virtual machine snapshots" | It reads as an order. | "Detector of virtual machine snapshots" |
| `status`: "Start it again", of three nodes | Which one? | "Start each again", in all advice about several nodes |

**Tests.** `Example_aBackupIsOnlyForEmptySlots` and `TestTroubleIsNamedWithItsWayOut`.
