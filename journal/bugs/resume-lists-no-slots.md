# `resume --accept-data-loss` did not list the slots that may lack writes

**Found by** a tester, which was a model, by reading. No answer was wrong.

**How it showed.** `recover` lists the slots that it gives up, for `import --slots`. `resume` listed those that go on from copied disks, but only counted those that go on with a disk in doubt. So an operator could restore all or nothing.

**Fix.** The command prints the `import --slots` line for both kinds, and the node logs the list. It is worked out from the cases that the answer already had, so it works through a node of release 5 too.

**Test.** `TestResumeCountsADiskInDoubtOnlyIfToldTo` failed before.
