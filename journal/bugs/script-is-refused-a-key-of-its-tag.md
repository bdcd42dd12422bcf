# A script is refused a key of its own hash tag

**Found by** a tester, which was a model. **It is open.**

**How it shows.** One script joined a lease's line, and one had `IFLEASE` in a variable. Both run if `KEYS[1]` is spelt `KEYS[1] .. ''`.

**Cause.** `command/roaming.go` guesses from a script's words whether it needs further keys. It knows nothing of a lease's line, and takes only a literal for an option.

**No fix was tried.**

**Test.** [`script-is-refused-a-key-of-its-tag.sh`](../../test/known/bugs/script-is-refused-a-key-of-its-tag.sh), expected to fail.
