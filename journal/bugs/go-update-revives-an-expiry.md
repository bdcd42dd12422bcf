# A value made by `Update` had the expiry of one that was deleted

**Found by** a tester, which was a model (row 25 of the known bugs).

**How it showed.** One `Update` deleted a key with an expiry, and a concurrent one made it anew. 177 of 192 such values vanished, with no fault.

**Cause.** A process's updates are folded into one swap, which was always `REG.SET ... KEEPTTL`. The fold kept only the bytes, and a register's state is more than that. If the new bytes were the old ones, nothing was sent at all.

**Fix.** The swap notes whether any update deleted the value, and then leaves `KEEPTTL` out. It is sent if any update changed anything. The script now loses 0 of 196.

**Test.** `TestValueMadeAfterADeleteInOneSwapHasNoExpiry`, with other bytes and with the same.

**What I rejected, and got wrong.** I saw that the version is lost in the fold too, and let it pass since the godoc said so. A tester made a lost update of it within half an hour: [the next bug](go-update-pairs-a-value-with-anothers-version.md).
