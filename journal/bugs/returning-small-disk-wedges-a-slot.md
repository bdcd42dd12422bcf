# A small disk that returns under a load can wedge a slot

Found by a tester (a model), in 3 of 4 runs; 80ced39 does it too. **Open; no fix has been tried.** It is in `test/known`.

**How it shows.** Disks of 60, 60 and 600 MB, and one hash tag. One small node is away while the other fills, and returns under the load. The slot then has no owner, so its keys can be neither read nor deleted.

**Cause, by reading.** A member's level says what it holds, and not what it has yet to catch up on. So the owner goes on growing, and both small disks reach their brim with writes on their way.

**Left to try.** Do not count a member that is behind as roomy, or let a takeover finish a tail beyond the brim.
