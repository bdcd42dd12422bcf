# Going back to release 4 erased a doubt

**Found by** a tester's reading (a model). I reproduced it with that release's binary.

**How it showed.** In an upgrade, a node finds its file in doubt. It goes back to release 4, and forward again, before any owner has checked it. The doubt was gone, so plain `resume` would have counted the disk.

**Cause.** Release 4 blanks that byte of the run record, and what caused the doubt is gone after the first start.

**Fix.** Release 4 does keep the notes, and holds a file's position until it has caught up. So a file in doubt notes its own held position, and is in doubt for as long as the two agree.

**What I decided against.** A doubt for every file that release 4 has left unchecked. It would have met each node that is upgraded just after a reboot.

**Left.** Release 4 counts the disk while it runs on it, as it would have if it had started first. Release 3 keeps no notes.

**Test.** `TestADoubtOutlastsARunOfRelease4`.
