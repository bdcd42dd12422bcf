# One node's death closed the caller's own ids

**Found by** a tester, which was a model (row 38 of the known bugs).

**Cause.** With several writes of a key in doubt, a package resolves them to keep their order. That closes their ids, and for a caller's id it has no other. All three packages did so.

**Fix.** A write under the caller's id is sent only when its key has nothing else under way, so it is never in doubt beside another. It was suggested to send them together, and one at a time only after a break.
But if the first was refused and the second ran, with both replies lost, that would swap them, and nothing but resolving can tell.

**Cost.** Such writes of one key take a round trip each. go-redis gives a whole pipeline one `ReadTimeout`, so thousands of them on one key need a longer one. Other keys are not held up within a batch.

**Test.** The case `given-ids-stay-open`.
