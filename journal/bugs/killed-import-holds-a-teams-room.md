# A killed import held a team's room

**Found by** a tester, which was a model.

**How it showed.** After an import was killed, a prefix without keys refused writes with `OOM` for five minutes. `DEL` did not help.

**Cause.** [Pages gather beside the value](overwrite-at-a-limit-ruins-a-collection.md), where no command sees them. Only a cancellation, another first page or five minutes dropped them.

**Fix.** A delete of the key drops pages that have waited for 5 s, and counts as freeing room. At first it did not count so, and the test showed that a delete with an id then got `OOM`.

A shorter life for all pages was not tried. Over a link that takes longer than that for one page, no import could ever end.

**Test.** `TestADeleteDropsPagesThatHaveStoppedComing` fails without the fix. The script passes.

**Cost.** If a program deletes the key while an import waits for room, that import sends the collection again. It gives up after three tries. Pages that nobody deletes still stay for five minutes.
