# A removal that clients outgrew waited without a reason

**Found by** a model that wrote none of the code. Four nodes were 61% full, so the removal of one fitted, and all its slots were released. Clients then filled the other three, with 9,940 slots still to go.
`node remove` waited until it was killed, and status did not mention `--cancel`, which worked.

**Cause.** Only [held slots](../room.md) counted as lacking room.

**Fix.** So does a moving slot that a full node has yet to get. The command then exits with 1 after 5 s, as for any removal that is held back.

**Test.** `TestARemovalWaitsForRoomOnceClientsHaveFilledAReceiver`.
