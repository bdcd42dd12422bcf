# Rewrites of 1 MiB values pass --max-memory

Part of row 42. Found by a tester (a model), with `large-rewrites-pass-max-memory`. **Open; no fix has been tried.** It is in `test/known`, and peaked at 346 and 367 MiB of 256.

**Cause, from the tester's heap profile.** The links' buffers have no share of the budget: each may hold 64 MiB, and a frame of just over 1 MiB takes 2. `Budget.Heap` then raises Go's limit beyond the budget.

**What a fix needs.** A share for links that is enforced through `jammed`, since dropping a link causes a catch-up; and a backstop that lowers the clients' limits when the live heap passes its share.
