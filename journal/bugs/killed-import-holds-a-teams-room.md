# A killed import holds a team's room (open)

**Found by** a tester, which was a model.

**How it showed.** After an import was killed, a prefix without keys refused writes with `OOM` for five minutes. `DEL` did not help.

**Cause.** [Pages gather beside the value](overwrite-at-a-limit-ruins-a-collection.md), where no command sees them. Only a cancellation, another first page or five minutes drop them.

**Not fixed, and nothing was tried,** for lack of time. If `DEL` dropped them, it would become a write to an absent key, and could fail a running import. A shorter life would drop the pages of an import that waits for room.

**Test.** `test/known/bugs/killed-import-holds-a-teams-room.sh`.
