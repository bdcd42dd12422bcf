# A forked child believed a lease that its parent had released

**Found by** a tester, which was a model.

**How it showed.** A block handed its work to a `multiprocessing.Process`, and then ended with an exception. Another process took the lease, while the child's `remaining()` still gave up to 8.6 s. So two acted as the holder.

**Cause.** The child had a copy of the flag that says that the lease has ended. Only the release looked at the process's id.

**Fix.** The flag is in memory that the processes share, and is set before the release is sent. It goes there only at a fork, in one mapping for all leases that no fork has met: a mapping for each lease would meet the kernel's limit of 65,530. If the mapping fails, the child gets 0.
To give every child 0 was simpler, but the manual's own loop would then do no work there, in silence. The stopwatch is still the child's own, so it runs out one lease's time after the last renewal before the fork, which is safe.

**Test.** `test_a_forked_child_sees_that_its_parent_has_released`, in `test/clients/python/test_leases.py`.
