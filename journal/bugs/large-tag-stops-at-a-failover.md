# A very large slot stops if its majority needs a member that is far behind

**Found by** a tester, which was a model, at ed15fc2. **Open.** The script is `test/known/bugs/large-tag-stops-at-a-failover.sh`.

**How it shows.** A million keys share a hash tag, and are written while one member of three is away. It returns, and another node dies. All keys of the tag get `CLUSTERDOWN` for 2 to 5 s, on three cores of a busy machine.

**Cause.** A member's answers are cumulative for its slot, so it counts for no key until it has them all. The takeover first lists both copies, and the catch-up then sends one page at a time, each with a sync.
[The lane](../lane.md) keeps that from other slots, and cannot help this one.

**Why it is open.** A faster copy only moves the size at which it shows. To serve a key before the rest has been copied, a member must vouch for single registers, in takeovers and reads as well as in writes.
That is a second kind of answer throughout consensus, and was not built.
