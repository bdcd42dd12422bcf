# `creds --renew` as root made `node.key` root's

Found by a tester, which was a model: in row 67 of the list of known bugs. It had no script.

The files are replaced by a rename, and the library keeps the old mode but not the owner. With mode 0600, a node that runs as another user could no longer read its key, and would not have started again.
Root now gives the new file the old one's owner and group, before the rename. A second tester, also a model, found that the first fix left out an owner who is not root, whose
renewal dropped the group by which a node may read. Each of the two is now kept wherever the system allows it (`TestRenewByTheFilesOwnerKeepsTheirGroup`).

`export` replaces its file in the same way. That was left: a backup should belong to the user whose rights read it.

`TestRenewKeepsTheOwnerOfTheFiles` failed with "belongs to 0:0". It needs root, and skips without.
