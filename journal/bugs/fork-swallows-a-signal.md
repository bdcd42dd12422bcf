# A fork's wait for scouts swallowed a signal

**Found by** a tester, which was a model. It was made by [the fix for forks beside a scout](scout-hangs-a-forked-child.md).

**How it shows.** Programs use blocking redis-py and `multiprocessing` while their node is frozen. Each gets one SIGINT, or a SIGTERM whose handler exits. 7 of 80 ran on, and printed "Exception ignored in _await_running".

**Cause.** CPython only prints an error that is raised in a hook of `os.register_at_fork`, and ours waited for half a second in every five. The error also ended that wait.

**Fix.** A fork [no longer waits for a reply](renewer-hangs-a-forked-child.md), so without TLS a frozen node costs it nothing. It still waits for a dial, whose TLS handshake is one call in redis-py.
So the package wraps `os.fork`, and waits there, in ordinary code. The handler's error then reaches the program, and no child is made. The hook stays, for forks that pass the wrapper by, as from C or a name imported earlier.

**What is left** is CPython's. A signal that comes during the system call itself is handled in the first hook after it, which is `logging`'s, and redis-py imports that. On crowded cores this took 3 of 80 signals after the fix. With no package, no fault and a pause of 0.05 s between forks in place of 0.4 s, it took 7 of 40.

| Considered, and not built | Why |
|---|---|
| Block signals during the wait | The handler would then run in a later hook, such as `logging`'s, and be swallowed there. |
| Send the signal again after the fork | Its handler would run twice. |
| Make the TLS handshake in steps | The package would have to copy redis-py's dial, with its checks of certificates. |

**Test.** `test_a_signal_ends_the_wait` and `test_a_fork_does_not_wait_for_a_silent_node`, in `test/clients/python/test_forks.py`, failed before.
