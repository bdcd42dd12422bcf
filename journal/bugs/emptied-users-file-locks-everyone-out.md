# An emptied `users.acl` locked every user out

**Found by** a tester, which was a model. A copy that fails, or an editor on a full disk, leaves an empty file. Each node took that for "no users" within seconds, and closed their connections. An empty password file was refused.

**Fix.** A file with nothing but white space is refused like any other that cannot be used: a running node keeps its users, and status says why. To have no users, delete the file or leave a comment in it.

A node does not start on one either. It has no earlier users to keep, and would turn them all away while it looked healthy. That costs a step in the upgrade for whoever kept an empty file on purpose.

**Test.** `TestLoadRefusesBrokenDirectories`.
