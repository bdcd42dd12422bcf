# After a power cut, keys can be refused as overdue though every member has been back

**Found by** a tester, which was a model, in two forms. **Open; no fix has been built.** No answer is wrong. Before [overdue keys were refused](expired-key-served-while-one-is-away.md#the-second-fix), the same keys were served late.

| Script | How it shows | Cause, by reading |
|---|---|---|
| `settled-expiry-is-disputed-again` | All five are back and healthy. Later one dies and another's process restarts. A fifth of the keys get `TRYAGAIN` past their deadline, and those written meanwhile still do with all five back. | That every member has answered is kept only in memory. |
| `first-writes-make-keys-overdue-with-all-back` | All five return while clients write. 122 to 14,024 of 400,000 keys of one hash tag are refused past their deadline, in three of four runs. | A slot serves while it is still asking for its keys' ages, and a write then marks the head for good. |

**Considered.** For the first, the owner could write each such key anew once all have answered. But that makes the verdict of the wall clocks final: if most are fast at that moment, keys end early even after they have been put right.
For the second, a change that would set the mark could be refused while every member is heard and the asking is under way.

**Tests.** Both scripts are in `test/known/bugs`, as races.
