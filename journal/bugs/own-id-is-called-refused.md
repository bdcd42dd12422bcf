# The packages called a write refused that had run under the caller's own id

**Found by** a tester, which was a model, by reading. The developer, a model too, showed it with a proxy that gave the refusals.

**How it showed.** A program repeats `ONCE id ...` after a crash, and gets `IDEXPIRED`, `NOSCRIPT` or `OOM`. The manual says of such errors that the write never took effect, so the program would send it anew, and double it.

**Cause.** These codes speak for one attempt. The packages allowed for the caller's earlier attempts only at `TRYAGAIN` and `CLUSTERDOWN`. The Go client was right.

**Fix.** The write gets `UNKNOWN` with its id, and the refusal in brackets, since the caller may have to mend its cause. The id stays open. `IDREUSED` stays as it is: the id has run with another command, so this one never can.

**Test.** `given-id-barred` failed before in every package.
