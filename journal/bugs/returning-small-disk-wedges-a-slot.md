# A small disk that returned under a load wedged a slot

Found by a tester (a model), in 3 of 4 runs; 80ced39 did it too.

**How it showed.** Disks of 60, 60 and 600 MB, and one hash tag. One small node was away while the other filled, and returned under the load. The slot then had no owner, so its keys could be neither read nor deleted.

**Cause.** A member's level says what it holds, and not what it has yet to catch up on. So the owner saw a roomy majority and went on growing, and both small disks reached their brim with writes on their way.

**Fix.** An owner allows growth only if a majority both has room and has the slot. A member that is behind there counts as full (`execute/room.go`, `diskLevel`). That is asked only while some disk is full.

Not built: letting a takeover finish a tail beyond the brim. A member cannot tell a tail from the whole of what it has missed, so any change of owner would use that room up.

**Test.** `TestAReturningSmallDiskDoesNotCountAsRoomy`, which failed before.

**Cost.** Beside a full disk, a slot's growth gets `TRYAGAIN` until a member that was away has caught up in it, and not just until it is back.
