# Some leases had no line

**Found by** a tester, which was a model, in [the journal](prefix-user-loses-the-line.md) (row K57).

**How it showed.** `TICKET` got an error for `a{}b`, and for a key of 1,011 bytes. Clients then waited in no order.

**Cause.** The line's name was in another slot than its lease, or too long for a key.

**Fix.** Such a line is named by a hash tag of the lease's slot, and then the key. A key of over 960 bytes is cut there, and gets a digest. Other lines keep their names.
It starts at `upgrade finish`, since release 6 would not count such a line in its lease's prefix.

**Test.** `TestEveryLeaseHasALine` failed before. The script passes.

**What is left.** The row's third case is a refusal by nodes of release 5, which only their upgrade ends.

**Cost.** A table of 16,384 tags, made at the first such lease.
