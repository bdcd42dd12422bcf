# A flipped bit beyond the last whole extent became a sign later

**Found by** the simulator, at seed 730078561 of 80ced39 (row 45 of the known bugs).

**How it showed.** A slot was never served again. One disk was empty, and another, which had been damaged and made good, showed damage again.

**Cause.** Not row 44, as was guessed. A truncated file ended in a piece of an extent, with a flipped bit in it. No start looks at such a piece, but the file grew over it as if it were blank. The next start found a damaged head.

**Fix.** A start cuts that piece off.

**Test.** `TestDamageInAPieceOfAnExtentIsNoSignLater`. The seed passes, but plays another story by now, so that shows nothing.
