# A backup of 400 MB took 3.5 GiB

**Found by** a tester, which was a model.

**How it showed.** With 400 sparse bitmaps of 1 MB, the schedule passed the chart's 2 GiB before it had any backup.

**Cause.** 256 readers each held a finished line, in which a zero byte took six. Each slot's spool kept a buffer as large as its longest line. Likewise a collection took several slice headers for each member, however small, both when it was written and when it was read back.

**Fix.** 32 large values are read at a time, and two are spelled out. Long lines go straight to the spool's file. A value of over 4 KiB of which over a fifth is control characters stands in base64. Items stay packed in memory, and repeated members are found by sorting eight bytes for each.

**Test.** `TestABackupsMemoryDependsOnNeitherZerosNorTinyMembers`, which takes 151 MiB for 150 such bitmaps and a list of four million bytes, where release 6 takes 670. It did not fail with only the readers and the base64 taken out. The script passes, at 124 MiB.
One full collection of 64 MiB took 163 MiB as a list of empty members, 338 as a set of tiny ones, 1,044 as a sorted set with the longest scores, and 1,016 with the most escapes that still stand as text.

**Cost.** Fewer large values are in flight, which may slow an export over a long link. That was not measured.
