# Restoring one team let a promo for 100 admit 150

**Found by** a model that tried the product as a user.

**Cause.** `import --overwrite` only wrote the file's keys. The supply went back, and the marks of newer riders stayed, which is a state that never existed.

**Fix.** The import scans its scope for keys that the file lacks. `--replace` deletes them, and `--overwrite` refuses before it changes anything, unless `--keep-others` is given.
The check of a file already kept a hash of each key, so the scan needs only its pages besides.

| Case | Choice |
|---|---|
| A cut, damaged or filtered file | The whole file is checked first, and `--replace` takes no `--partial`. |
| A backup by a user with few rights | It looked whole, though a scan hides keys in silence. An export now tries a key that only a pattern for the whole prefix covers, and marks the file `filtered`. An import tries the same for its own user. That [was wrong](replace-deletes-unreadable-keys.md), and the node now says. |
| No prefix | Refused. Earlier files have no such mark, and one team's would empty the cluster. |
| A `--prefix` wider than the file's; several | The narrower counts; one at a time. One that selects nothing is refused, as a likely slip. |
| Held leases and lines | They stay, as in every import. To delete one would let in a second holder. |
| A key that the file binds to a lease | It is deleted first, since its restore may lapse and would leave the newer value. |
| A key that has expired in the file | It is overwritten by an expired value, and so goes. |
| Order | Old ids are refused, then the deletes make room, then come the writes. Each delete has an id, so none lands after the import. A repeat finishes the rest. |
| `--from` | The same, by a first scan of the Redis that must reach its end. An empty source deletes nothing. |

**Not taken.** Deleting the whole prefix first needs no set of keys. But an interruption would leave the team with nothing, and its subscribers would see every key go.

**Cost.** One more scan of the scope. An overdue key that the file lacks fails the import aloud, as it fails any `DEL`.

**Tests.** `TestAReplaceMakesAPrefixEqualToItsBackup`, `TestNothingIsDeletedOnTheWordOfAnIncompleteFile` and the end of `TestACopyFromValkeyListsWhatItLeavesOut`.
Two tests that overwrite beside other keys now pass `KeepOthers`. The script passes by the refusal, and a form of it with `--replace` admits 100.
The older script `overwrite-at-a-limit-ruins-a-collection` now meets the refusal first, so it needs `--keep-others` to reach its case.

**Earlier exports.** A file of release 7 by a user with few rights looks whole, and `--replace` deleted what it lacked. Nothing in such a file tells, and new whole files looked just like it.
Every export now has version 6, and `--replace` refuses an older one unless `--unfiltered` vouches for it. The cost is that release 7's command cannot read new exports; the new one imports them into its clusters.

A second model checked both scripts' new forms. The one with `--replace` is stricter, since no warning excuses it, and `--keep-others` asks for just what `--overwrite` did.
