# A flipped bit on a peer link changed a value

The second half of row 19. Found by a tester (a model), with `flipped-peer-bit-is-served`.

**How it showed.** Without TLS, a relay flipped one bit of `credit=100` between two nodes. The `SET` got `OK`, and reads gave `credit=900`.

**Cause.** Frames had no checksum. TCP's has 16 bits, and whatever ends a TCP connection on the way makes it anew.

**Fix.** From version 5 each frame has a seal of 8 bytes (`transport/frame.go`): its length once more, and a CRC-32C. A frame that fails ends the link, as any loss does. The second length shows a damaged header at once,
where the reader would otherwise wait for up to 512 MiB.

A link outlasts `upgrade finish`, and ending all links for it would cost a catch-up everywhere. So a seal is told from a header by its channel, a sender begins to seal when it hears of the finish, and a reader
demands seals from the first that it sees.

**Tests.** `TestNoFrameWithAFlippedBitIsPassedOn` flips every bit of three frames, and fails with the check taken out. `TestALinkIsSealedFromTheEndOfAnUpgrade` covers the change. The script then read `credit=100`.

**Cost.** 8 bytes and one CRC at each end for each frame, also under TLS, so that there is one path.

**Not covered.** Links before `upgrade finish`; and without TLS, clients' connections and the nodes' control calls, which have only TCP's checksum.
