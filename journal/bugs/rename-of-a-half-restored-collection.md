# A half-restored collection ruined the key that it was copied to

**Found by** a tester, which was a model.

**How it showed.** An import was killed after a page. `RENAME` and `COPY` of that key succeeded, and their targets then refused every command.

**Cause.** `host.Copy` copied the flag with the members.

**Fix.** It refuses such a source. With [pages that gather beside the value](overwrite-at-a-limit-ruins-a-collection.md), only release 6 can have left one. Another import replaces it.

**Tests.** `TestAStubOfRelease6IsNotCopiedAndIsMended` fails without the refusal. The script passes, but can no longer make a stub.

**Cost.** None.
