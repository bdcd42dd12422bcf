# A first key that the user may only read gave `NOPERM`

**Found by** a tester, which was a model.

**How it shows.** `COPY` from such a key, a transaction that starts by reading it, and `WATCH` with only reads run unwrapped, and fail through every client of ours.

**Cause.** The id belongs to the first key, and a receipt needs the right to write.

**Fix.** After that refusal the client sends a transaction with `REG.FLOOR` on the first written key in front, which takes the id there. With no write, the step reads the guards' stamps, and no id is needed. Later commands on its keys wait, or they would overtake the second form.

**Not chosen.** A receipt on the other team's key would use up its room. A node that chose the key by the user's rights would run a retry twice under another login. Always taking the first written key would mislead programs that resolve at the first.

**Cost.** A round trip for each such call. Its id resolves at the written key, as the error says, and gives a list with one more element. The same user is refused at the first key; one with more rights would hear `NOTAPPLIED` there. A caller's own id is never moved.

**Tests.** `read-only-first-key` failed in each package, `read-only-first-step` in go-redis and ioredis, and `TestAGoClientNeedsNoRightToWriteWhatItReads` in the Go client. The scripts pass, as do their controls.
