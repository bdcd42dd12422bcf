# A script's own error was retried as a refusal

Part of row 40. The journal admitted it, and a tester (a model) showed it with `script-error-is-retried`.

**How it showed.** `return {err='TRYAGAIN'}` reached the caller only at its timeout, in the Go client and the packages. `TRYAGAIN later` was fine.

**Cause.** A script's error that reads like a refusal gets `ERR script:` before it. The server recognised a refusal by the word and a space, and clients by the word alone.

**Fix.** `resp.InvitesRetry` takes the word at the end of the text too. No client had to change, and it costs nothing.

**Test.** A new line of `TestFailedScriptChangesNothing` failed before. The script then got each error at once.
