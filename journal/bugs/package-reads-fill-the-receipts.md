# Reads before a write were stored as receipts

**Found by** a tester, which was a model.

**How it showed.** 50 `GET`s of 64 KB and one small write shared a connection. Each read got an id, so that a retry would not see the write, and its whole reply was stored and replicated.

**Fix.** The write waits for the reads. Doing only that would cost a round trip at each change between reading and writing a hot key. So once a read of that key and command has come back under 1 KiB,
the rest of the batch goes at once, with ids as before. The script's 100 writes now make the node write 1 MiB.

**Cost.** One more round trip for a batch that reads a key and then writes it, and one for each such pair if the value is large. A value that grows inside the batch still gets receipts, for that batch.

**Test.** The case `large-reads`. `reads-in-place` gained the retries of both ways.
