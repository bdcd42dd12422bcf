# The peak collapses at 600,000 a second on three cores a node

**Found by** a model that measured release 8. **It is mended in part, and is open.**

**How it shows.** With `regrid bench peak --creds creds --registers 6000000 --warmup 5s --duration 30s --cores-per-node 3 --workers 16 --rate 600000`, release 8 failed 0.9 to 2.2 million calls. Its survivors answered 195,000 to 362,000 a second.

**Cause.** The load is beyond three survivors, which take 430,000 to 600,000 a second as the host goes. Both ends then made that worse:

- Once waits passed a client's timer, every call was sent twice. The timer took seconds to follow, and a node judged repeats only by its wait for a step.
- A node's wish for fewer calls lapsed after a second without a reply. The client then sent all that it had piled up, and nodes got 1.7 calls for each that they answered.
- Admission's line took 6% of a node.
- The generator repeated all calls that were due before it read a reply, and was 7 s behind within the freeze's second. Real clients would go on reading.

**Fix.** An attempt is awaited for twice the client's last wait, which replaces two thresholds. A node judges a repeat by its calls' whole delay. A wish lasts while calls come up, and one a second goes to find out.
The line is served in batches, and the generator reads after each 0.5 ms.

The generator's fix alone took its lag from 15 s to under 0.5, but no fewer calls failed. The wish's alone halved refusals and repeats, in two pairs of runs on nodes of one core.
With all of them, three runs failed 181,000, none and 137,000, and answered 501,000 to 600,000 a second. [The figures](../three-cores.md#the-targets) have both builds.

**Tests.** `TestTheFirstRepeatIsEarlyUnlessTheLastCallWasSlow`, `TestAClientThatHearsNothingSendsOneCallASecondAndNotItsPile` and `TestAWheelKeepsWhatItsCallerLeaves`. The whole has none, since it takes 31 cores.

**Cost.** A client whose last call, within a second, was slow waits twice as long before it passes over a dead node. A node that has recovered may be spared some calls until its next reply.
By arithmetic, one on a slow link that calls less than once a second repeats about fifteen calls before its timer fits, where it repeated six.

**What is left.** Calls that are held back draw lots at each retry, so the unluckiest wait for 10 s where the oldest of a queue would have waited for 2. Sending the oldest first was not built: in a lasting flood every answer would then be late.
