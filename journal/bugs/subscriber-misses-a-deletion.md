# Subscribers heard of a deletion a minute late

**Found by** a tester, which was a model, in 17 and 1 of 800 keys that were pushed and popped.

**Cause.** A watch names the version that the node has, and every absence has version 0. A check for a new watcher found the key present. The watch, which had left before that, reached the owner after the deletion, counted as unchanged, and stood for its whole hold.

**Fix.** The feed replaces a watch that names an absence as soon as its copy has a value. It ignores what the old one brings, so the order in which they reach the owner does not matter. Nothing new is sent between nodes.
Naming the absence's stamp would have needed every owner to be upgraded, and that stamp also rises when other keys of the slot are cleared away.

**Tests.** `TestAKeyMayComeAndGoWhileItsWatchIsOnItsWay`, and one of the 1,500 seeds of `TestAFollowerIsCurrentOrIsToldThatItIsNot`. That model moves each request by itself, between followers that come and go and owners that fail. It now passes 30,000 seeds, and the script ten runs in a row.

**Beside it.**

| Fault | Fix | Test |
|---|---|---|
| After one failed check, a feed counted as failing for as long as its watch stood. The next failure closed its subscribers at once. | It checks again until one succeeds. | 33 of those seeds |
| A subscriber whose key a recovery had taken back heard nothing until the version passed its last. | It is closed. | `TestASubscriberIsClosedWhenARecoveryTakesItsKeyBack` |
| An owner's error for a watch that had stood counted as failing since the watch began. | It counts from the reply. | None: found by reading |

**Not done.** A parked watch has no deadline, so by reading its news can be late behind a narrow link.

**Cost.** One more small read in that race.
