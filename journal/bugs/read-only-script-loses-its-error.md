# The agent replaced a read-only script's own error

**Found by** a tester, which was a model.

**How it showed.** An `EVAL_RO` or a script without keys that returned `NOTFOUND` got "ERR invalid operation id". So did a `REG.RESOLVE` of such a script.

**Cause.** An error with an unknown code is confirmed by resolving the command's id. The engine did so for commands without one.

**Fix.** Only a command that has an id is confirmed. It costs nothing.

**Test.** `TestTheAgentAndThePackageAgreeWithANode` has both scripts.
