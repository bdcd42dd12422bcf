# With the documented rights, a package could not `WATCH`

**Found by** a tester, which was a model.

The packages send `REG.STAMP` for `WATCH`, and that was only in `@read` and `@keyspace`. It is in `@transaction` too now (`TestCommandRights`).

They also ask `REG.FLOOR` for the time when their clock is wrong. That tells a little about other users' keys, so I did not put it in `@connection`; the manual lists `+reg.floor`, as it does for the Go client. The script grants the old list, so its second half still fails.
