# The packages refused `ACL WHOAMI` and `WATCH k k`

**Found by** a tester, which was a model (row 40 of the known bugs).

`acl` was missing from the commands that need no id, and `REG.STAMP` got the key twice. Both are mended in all three packages, and each language's tests send them.
