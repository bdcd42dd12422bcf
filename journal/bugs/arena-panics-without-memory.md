# The arena panics when it gets no memory

Part of row 63, from a reading of the code by a tester (a model). **Not a fault of its own; nothing was changed.**

The arena has two panics.

| Panic | When | Verdict |
|---|---|---|
| `mmap` fails | Under `ulimit -v` or strict overcommit, with a `--max-memory` above what the system gives, or with more stored than that | Go's own allocator ends the process in the same case, and a cgroup kills it, so an error here would gain nothing. It is a crash like any other: nothing that was acknowledged is lost. |
| Over its capacity | Never: the limit for data is at most seven tenths of that | `TestSharesFitTheBudget` holds it for all budgets. |

The default budget allows for `ulimit -v`. With `--max-memory 8GiB` under a limit of 2.6 GB, a node did panic, after 839 values of 1 MB. Started without the limit, it had all 839.
