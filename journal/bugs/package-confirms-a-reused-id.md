# A reused id got the other command's reply

**Found by** a tester, which was a model.

**How it shows.** A caller reuses its id after its node has restarted, and gets `OK` for a write that never ran.

**Cause.** Any error in doubt was resolved, and `REG.RESOLVE` names no command.

**Fix.** `IDREUSED` is final, and no such refusal resolves the caller's id. If an `ERR` under that id resolves to a success, it may be another command's, so the caller gets `UNKNOWN`; in the Go client too.

**Cost.** A repeat that an older node refuses with `ERR` now needs the caller's own resolve.

**Tests.** `given-id-reused` failed for every client. The script passes in both its modes.
