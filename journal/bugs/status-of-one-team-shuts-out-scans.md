# One team took all turns for scans and admin commands

**Found by** a tester, which was a model. A user asked for the status on 300 connections, and 30 of 30 scans of another were refused.

**Cause.** The 64 turns went to whoever came first.

**Fix.** One user may hold or await half of them. So it is with the one turn for compiling scripts. `DBSIZE` takes none: one count runs at a time, and its refusal was shared with other users.

**Test.** `TestOneUserCannotTakeAllTurns`. The script passes.

**Cost.** With passwords, one user runs 32 scans at once at a node, and not 64.
