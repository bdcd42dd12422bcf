# A long script read and committed a key that was past its deadline

**Found by** a tester, which was a model.

**How it showed.** After a power cut with one machine away, `GET` of an offer got `TRYAGAIN`, as promised. A script of over 300,000 steps, in which the offer was not the first key, was given its value and wrote it elsewhere.

**Cause.** A pause of the script and a key's refusal were told in one field, and the first key's word won. So the pause hid the refusal, and the next slice makes only the script's writes again, not its reads.

**Fix.** A pause is no refusal any more, and counts only if there is none. A long script whose step has met any refusal starts over. That replaces a special case for keys that could not be found yet. It also covers what the tester had only read: a key in the margin after its `PTTL`, and a deadline under clocks that disagree.

**Cost.** A long script that meets a key in its margin starts again when that has ended.

**Test.** `TestALongScriptIsRefusedAnOverdueKey` got `OK` before. The tester's script passes.
