# `SCAN` left out a key that a read then found

Row 58 of the list of known bugs. A tester, which was a model, suspected it from the code.

**How it showed.** In the simulator: the owner's clock is a little fast, a scan leaves out an expired key, the owner dies, and the next one serves the key. My first story did not show it, since the owner's tidying stored the end in the same tick. It rests for 2 s after a pass, so the story now has another key end a second earlier.

**Cause.** A read stores an expiry's end before it answers. A scan, and so `DBSIZE`, `KEYS` and an export, only looked.

**Fix.** A scan stores the end of each expired key in its page, and its reply waits for that.

**Test.** `TestAKeyThatAScanHasLeftOutStaysGone`, with a planted mistake. **Cost.** A scan makes the writes that tidying would have made within 2 s.
