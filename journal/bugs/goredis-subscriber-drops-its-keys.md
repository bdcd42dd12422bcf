# One time-out ended a large subscription of go-redis

**Found by** a tester, which was a model (row 32 of the known bugs).

**Cause.** go-redis connects anew after a context's deadline, and names all keys at once. The rest is in [large-subscriber-never-returns](large-subscriber-never-returns.md).

**Test.** The suite's `many-keys`.
