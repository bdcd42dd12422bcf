# A repeated `PSUBSCRIBE` hides a deletion

**Found by** a tester, which was a model, in a recorded run. A follower that repeated its `PSUBSCRIBE` never heard of 47 and 71 of 1,000 racing deletions. f835d525 lost 17.

**Cause.** The new subscription ended the old one with its unsent news, and a listing has only present keys.

**Fix.** The new reader inherits the deletions that the old one had yet to tell, or its failure. **Cost:** such a listing can hold deletions.

**Test.** `TestAReaderInheritsTheDeletionsThatAnotherHasNotSeen` fails if nothing is inherited. It does not cover the front's call, which only the script does. That passes, with none of 1,000 lost.
