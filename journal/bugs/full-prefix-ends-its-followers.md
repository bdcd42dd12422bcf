# Renames closed the followers of a full prefix

**Found by** a tester, which was a model. A prefix had 65,536 keys and never more, and its follower was told that it had.

**Cause.** The keys were counted after each page, and a new name can come pages before the old one's deletion.

**Fix.** A feed that is over the limit reads again, and closes its followers only after a round of one page, which is of one moment; or at twice the limit.

**Test.** `TestAFullPrefixMayRenameItsKeys`.

**What failed.** My first fix allowed twice the limit to all who follow already. `TestAPrefixWithTooManyKeysIsRefusedAndLetGo` demands the exact one.

**What is left.** A first follower is still judged after each page, and the slots of a prefix without a tag are not read at one moment. Either can get this error within a few keys of the limit.
