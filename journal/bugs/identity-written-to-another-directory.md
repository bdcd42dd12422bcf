# A running node wrote its identity into whatever directory had its path

**Found by** a tester's reading (a model), in the fix for [deleted files](deleted-data-file-goes-unnoticed.md). I reproduced it in the package's test.

**How it showed.** A running node's directory is renamed, and an empty one is made in its place. Within a quarter second that had the node's identity and no data, so a new node there was taken for a copy.
It was worse than the lead said: news, such as a declared loss, went over the identity of any node that had moved in, and never reached the node's own disk.

**Cause.** Every write went by the path. So did the pulse's, which left the real one behind.

**Fix.** The directory is held open. Only if it has been deleted does the identity follow its path, as the data file's copy does.

**Cost.** Two descriptors.

**Tests.** `TestTheFileStaysInItsOwnDirectory`, `TestThePulseFollowsARenamedDirectory`.
