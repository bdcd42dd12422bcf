# A pipelined delete ran behind a refusal that was on no list

**Found by** testers, which were models, in the agent and all three packages, with no fault.

**How it showed.** A pipeline read a set and deleted it. The read was refused, the delete ran, and the members were gone unread. The refusal was `CROSSSLOT`, a value's limit within a transaction, a script's foreign key or missing command, or the parser's error for an `MGET` of 17,000 keys.

**Cause.** The errors that barred later writes were a list of codes and a pattern on their text. Each new refusal had to be worded to fit, and the pattern had been widened once already. The node used the same pattern for `>>` ids.

**Fix.** The rule is turned round. Every error bars, but for `WRONGTYPE` and nine exact sentences that Valkey gives for the data itself (`resp.Withholds`, and its copy in each package). If a sentence changes, a write is refused needlessly, and nothing is lost.

Looking for other ways past the rule found four, of which the first three were seen to destroy the key:

| Way | Now |
|---|---|
| `RENAME a b` is refused, and `RENAME c a` counted as alike. A tester had suspected it | Commands of several keys are alike only with the same keys in the same order |
| A command that the nodes lack, such as `SORT`, has no known keys, and so barred none | Each of its arguments counts as a key. So it does for `REG.WAIT` |
| A script fails at the node, and the delete is chained to it by `>>` | Clients chain by `>` alone |
| `FLUSHALL` was sent behind a refused read | Any bar stops it |

The errors that Python and JavaScript make themselves, for a refused `WATCH` or a pop's bad timeout, were replies without keys. They now keep their command, and pass through the rule.

**What else was weighed.** To keep `>>` would save round trips, since the node now has the same list. But an owner of release 8 judges it by the old pattern, and a client cannot know the owner's release.
A script's own error could be let through by its code, if that is none of regrid's. But a script can catch a refusal and raise it anew, and a later release may have new codes.

**Cost.** A script that raises an error by design now gets the unlike writes behind it on its keys refused with `TRYAGAIN`, in that pipeline. So does a read with a bad argument.
After an error of the data, the write that was chained to it takes another round trip, and the batch has no chains for eight. Replies that are no errors take no new step.

**Test.** `any-error-bars`, `rename-onto-unread`, `unknown-read` and `flush-behind-unread` in the clients' suite, which all failed with the agent and each package of release 8. `errors-of-the-data` guards the other side.
`tellers-go-together` had a script that raised an error, and wanted the writes behind it to run. Its script now returns the same words as a value.
