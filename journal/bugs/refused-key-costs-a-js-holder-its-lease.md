# A key that was down cost a JavaScript holder its lease

**Found by** a tester, which was a model.

**How it showed.** A holder of a lease of 3 s, in a slot that served, sent one `GET` for a slot that was down. The block ended with `LeaseLost`.

**Cause.** The package retries a refused batch for 5 s, and replies come in order. The renewals shared that one socket.

**Fix.** Once a renewal has waited for a sixth of the lease's time, the block renews on a duplicate of its client. A renewal may safely run twice. A second connection for every block would cost each short one a handshake.
The release stays on the first, so that it cannot pass the block's own writes. If it waits there for longer than the lease has left, the block still ends with `LeaseLost`.

**Test.** "a lease is renewed while another command holds its client up", in `test/clients/node/leases.test.js`.
