# The fault runs took a transaction's replies for the agent's wrong answers

**How it showed.** One run of `regrid chaos` had 275 breaches, all on one connection to the agent. From some moment on, each of its calls got the reply to the third before it.

**Cause.** The checker's own. Its callers behind the agent read one reply for each call. They send no transactions, except when they happen to read an archived register of a class that is spoken to as Redis is.
That read may be `MULTI`, two commands and `EXEC`. I first suspected the agent's newest change, and a build guided by a profile.

**Fix.** They read all of a call's replies, and judge those before the last as other callers do. Nothing is excused.

**Tests.** `TestAGuestReadsAllRepliesOfATransaction`. A throwaway build whose guests visited those classes often had 128 breaches in 8 s, and none with the fix.
