# A user with rights by prefix waited in no order

**Found by** a tester, which was a model. Eight waiters of a user with `~dispatch:*` were served in any order, with no error.

**Cause.** The line of `dispatch:x` is `regrid-line:{dispatch:x}`, which the pattern does not match. Every client takes a line that it cannot use for an empty one, since a lease is safe without it.
Looking for the same mistake showed a second way: clients join by a script, so a user with `-@scripting` lost its place too.

**Fix,** in the node, so that released clients gain. A key that is exactly some lease's line has that lease's rights, for channels too. `+lease.acquire` covers the line's four scripts, known by their text, on such a key.
Both are looked at only after the ordinary check has failed, so other commands pay nothing.

| Not chosen | Why |
|---|---|
| Name the line `KEY:line` | Old and new clients would stand in two lines. A pattern without a star would still miss it, and it could be a key of the user's. |
| Have `Acquire` report the missing right | Programs that work, if out of order, would stop. Released clients would gain nothing. |
| Allow any script on a line | It would give Lua to a user who was denied it. |
| Keep the line in the lease's register | It is the better design, and would replace four copies of the waiter. But it needs a new command and format, and released clients would not use it. |

**Tests.** `TestUsersWithFewRightsStandInLine` failed before, for each of its users. `TestTheRightToALeaseCoversItsLine` tries names that only look like a line.

**Limits.** A node of format 5 still refuses, so the order holds once all are upgraded. A key of over 1,010 bytes has no line.
