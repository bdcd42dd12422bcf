# A command with more keys than its user's rate never ended

**Found by** a tester, which was a model. With `rate=100`, an idle user's `MGET` of 100 keys or more got `TRYAGAIN` at every try. `ONCE id DEL` of 150 keys deleted 99 and said `UNKNOWN`.
Each repeat spent the allowance on the receipts of those 99, so the other 51 stayed.

**Cause.** Each key was judged by itself, and only a second's worth can be saved up.

**Fix.** The rate judges the command, and its keys are then charged on credit. So a rate refuses all of a command or none, and still holds on average.
To refuse such a command outright was the other choice, but then a rate would break programs that are well within it.

**Cost.** The user is refused at that node until the debt is paid: for 164 s after 16,384 keys at a rate of 100. [A higher rate shortens that](higher-rate-keeps-a-debt.md).

**Test.** `TestACommandMayHaveMoreKeysThanItsUsersRate`.
