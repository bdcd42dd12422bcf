# The packages needed the right to `EVAL` for `EVALSHA`

**Found by** a tester, which was a model.

**How it shows.** A user with `-eval` gets `NOPERM` for a registered script.

**Cause.** They send the source in place of the digest.

**Fix.** Before its first digest, a connection runs an empty script, which costs a round trip. After `NOPERM` it leaves digests as they are.

**Not chosen.** Falling back after the refusal would let later commands overtake the script.

**Tests.** `digests-only` failed in every package. The script passes.
