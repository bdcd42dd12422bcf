# Unfinished TLS handshakes passed --max-memory

Part of row 42. Found by a tester (a model), with `tls-strangers-pass-max-memory`.

**How it showed.** 4,000 connections with no password each sent all but the last byte of a hello of 65,000 bytes. The node took 526 MiB of its 256.

**Cause.** A TLS connection was charged by the plain text that it had delivered. What crypto/tls holds before it delivers any was charged to nobody. Reading its source showed two more doors:
five bytes of a record's header make it allocate the 16 KiB that they claim, after the handshake too; and the peer port allowed 1,024 handshakes with certificate messages of 256 KiB.

**Fix.** The count is taken where crypto/tls reads from the network (`poll/tls.go`): what it has gathered since its last plain text, and the space that it offers for more. That replaces the count of plain text.
On the client port a handshake may send 16 KiB. It is charged 8 KiB while it waits and 80 KiB more once it computes, and is refused if connections have no room. The peer port allows 256 at a time, and [eight long ones](long-certificate-splits-the-cluster.md).

A fixed pool of handshakes that evicts the oldest was considered. In an honest storm it would evict slow clients for ever.

**Tests.** `TestUnfinishedHandshakesCount`, `TestAHandshakeHasALimit` and `TestTheRoomThatATLSRecordClaimsCounts` failed before. The script then peaked at 107 MiB.

**Cost.** Under a tight `--max-memory`, a storm of handshakes is refused sooner.
