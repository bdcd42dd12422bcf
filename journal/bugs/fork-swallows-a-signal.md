# A fork's wait for scouts swallows a signal

**Found by** a tester, which was a model. **Open**, and made by [the fix for forks beside a scout](scout-hangs-a-forked-child.md).

**How it shows.** Programs use blocking redis-py and `multiprocessing` while their node is frozen. Each gets one SIGINT, or a SIGTERM whose handler exits. 7 of 80 ran on, and printed "Exception ignored in _await_running".

**Cause.** CPython only prints an error that is raised in a hook of `os.register_at_fork`, and ours waits for half a second in every five. The error also ends that wait.

**Why the fix stays.** Without it a child can hang for good, in silence. Here the error is printed, and a second signal works.

| Considered, and not built | Why |
|---|---|
| Block signals during the wait | The handler would then run in a later hook, such as `logging`'s, and be swallowed there. |
| Send the signal again after the fork | Its handler would run twice. |
| Wait only while the scout is not blocked on its socket | A TLS handshake waits inside one call. It would mend this for clients without TLS, and is left to try. |

**Test.** `test/known/bugs/fork-swallows-a-signal.sh`.
