# After a power cut, keys were refused as overdue though every member had been back

**Found by** a tester, which was a model, in two forms. No answer was wrong. Before [overdue keys were refused](expired-key-served-while-one-is-away.md#the-second-fix), the same keys were served late.

| Script | How it showed | Cause |
|---|---|---|
| `settled-expiry-is-disputed-again` | All five are back and healthy. Later one dies and another's process restarts. A fifth of the keys got `TRYAGAIN` past their deadline, and those written meanwhile still did with all five back. | That every member had answered was kept only in memory. |
| `first-writes-make-keys-overdue-with-all-back` | All five return while clients write. 122 to 14,024 of 400,000 keys of one hash tag were refused past their deadline. | A slot serves while it is still asking for its keys' ages, and a write then marked the head for good. |

**Fix.** Both lacked a lasting fact about the slot, where there were only answers about single states. Each answer now also says what its member had accepted when its process started, and the earliest state that it has dated exactly since.
If all of the second lie above all of the first, the members were down together, and nobody can date a state up to that ballot. The owner stores the ballot in the header.
A marked head names the state whose age was unknown, so it is settled by the same ballot. That also covers keys that are written before the last member is back.

**Why it ends nothing sooner than the rule for unwritten keys.** A member that could date the replaced state has an exact date below the ballot, and says so. If it has restarted since it took the write, it has loaded a ballot above the write's, which others have dated.
No verdict of the wall clocks is stored, only that nobody knows better.

| Not built | Why |
|---|---|
| Write each key anew once all have answered | That makes the wall clocks' verdict final: if most are fast just then, keys end early even after they are put right. |
| Refuse writes until the asking has ended | It takes a page for each tick, so a large node would refuse for many seconds, and a member that is a moment late is not covered. |
| Let marked states be born without an exact date | Each write would start the asking again, so a busy slot would never conclude. |
| Go by exact dates alone, without the loaded ballot | A member that ran on forgets at its restart that it did. |

**Tests.** `TestAnOutageThatAllHaveConfirmedStaysSettled` and `TestWritesBeforeTheLastMemberIsBackMakeNoKeyOverdue` fail without it. `TestAMemberThatRanOnKeepsWrittenKeysFromTheWallClock` guards the other side, with planted mistakes.
`TestNoExpiredKeyIsServedWhileAMemberIsAway` no longer takes a refusal of a written key once all are back. Both scripts pass.

**Cost.** Format and protocol 5 change: a ballot in the header, in a marked head and in each answer. After an outage of all members a written key now goes by the time of day like any other, so most clocks being fast ends it early, where it was refused.

**What is left.** If the members were not all down together, [the one that ran on dates the written keys](refused-rival-makes-a-lease-late.md). But if all were down, and one restarted again before the last was back, no outage is stored. A key that was written while its age was unknown stays overdue until its countdown ends. That was `second-restart-leaves-keys-overdue`. [Format 6](../expiry.md) mends it, since a write no longer replaces what members date: `TestARestartBeforeTheLastMemberIsBackLeavesNoKeyOverdue`.
