# A script was stored though its user could not run it

**Found by** a fixer, which was a model, while mending the same for datagrams.

**How it showed.** After an `EVAL` that got `NOPERM`, `SCRIPT EXISTS` found its script. So a user without the right made the node hash and keep scripts.

**Cause.** A command's right was known only from parsing it, and parsing an `EVAL` remembers its script.

**Fix.** A connection checks the right to the command first, as a datagram does.

**Cost.** A user who lacks that right gets `NOPERM` in place of an error about the arguments.

**Test.** `TestAScriptThatItsUserMayNotRunIsNotStored`, which failed before.
