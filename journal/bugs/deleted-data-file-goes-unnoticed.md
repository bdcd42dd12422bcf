# A deleted data file went unnoticed

Row 15. Found by a tester (a model), with `deleted-data-file-goes-unnoticed`.

**How it showed.** `data` was deleted under two of three running nodes. Status said Healthy, and a later `SET` got `OK`. After a restart no file held it.

**Cause.** A deleted file takes writes and syncs as long as it is open. The node watched its marker for that, but not its data.

**Fix.** Four times a second the node looks at the open file's count of links (`store/deleted.go`). At zero it fails all further commits, copies the contents back under the old name if that is free, and exits with 1.

| Option | Verdict |
|---|---|
| Only exit | That closes the last handle on the data. After an `rm` on every node, the old code at least allowed an export. |
| Compare the path with the open file | A directory may be renamed under a running node, and a renamed file is still on the disk. |
| Copy back, and go on with the new file | An asynchronous write may be under way on the old one, and the run record names the inode. A restart does all that already. |
| Look at each commit | A write that is acknowledged in the quarter second after the `rm` is in the copy, and if there is no copy it is lost with all the earlier ones. |

I expected the copy to be taken for an old one, and to need `resume`. The marker shows that it lacks nothing, so the node keeps its grants, [as after a reboot](copy-on-the-same-machine-runs-as-its-original.md).

The fix's tester pointed out that `rm DIR/*` takes the identity too, so that the copy was set aside as foreign. A deleted identity is now written again as well.

**Test.** `TestANodeWhoseFilesAreDeletedPutsThemBackAndStops` failed before. The script then passed.

**Cost.** One `fstat` each quarter second. The copy [needed room for the file once more](deleted-data-file-is-not-put-back.md).
