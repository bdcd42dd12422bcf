# Under uvloop, a connection that was reset while idle gave RuntimeError

**Found by** a tester, which was a model. Behind a balancer that resets idle connections, writes failed, and a lease's renewals ended.

**Cause.** uvloop raises `RuntimeError` at a write to a closed transport, and the package retries only `OSError`.

**Fix.** The wire looks whether the transport is closing before it writes. **Test.** `test_a_loop_may_refuse_writes_to_a_closed_transport_as_uvloop_does`, which needs no uvloop.
