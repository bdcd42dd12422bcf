# After a failed write, a restore of any age is no sign

Made by [the fix for false signs after a failed write](failed-write-leaves-a-false-sign.md), and found by a tester (a model). **Open, and it loses a write; no fix has been tried.** It is in `test/known`. 80ced39 refuses in both forms.

**How it shows.** One write of n1 gets `EIO`, and it exits. A backup from 13 s before is written over its data file with plain `cp`. It starts with only the doubt `Late`, and keeps its grants.
If n2 has lost its file, the three serve the old value with no command. In the middle of an upgrade, a plain `resume` through a node of release 4 does the same with n2 merely down.

**Cause.** `rewindPulse` sets the pulse's time to zero before the write that renews a lapsed lease, and only a successful sync ends that. So `stoppedWithinLease` holds for every run record, however old.
The tester wrote a second script, for a first start that fails after the restore. By reading, a power cut or a kill during that write does the same.

**Left to try.** Let the rewound pulse name the lease that it excuses, since an older copy has another. And do not rewind it while a sign that this start has found is still unstored.
