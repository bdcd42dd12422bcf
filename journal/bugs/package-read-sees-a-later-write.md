# A pipelined read saw the write behind it

**Found by** a tester, which was a model.

**How it showed.** At a prefix's limit, a pipeline was `HGET h a, HDEL h a, HGET h b, HDEL h b`, and the connection broke before the last reply. In all three packages the second `HGET` gave nil, and its `HDEL` 1. No release has this.

**Cause.** [An earlier fix](package-read-gets-oom.md) asks a read again without its id after `OOM`. Only a later write that had its reply stopped that, and not one that was still in doubt.

**Fix.** A later write in doubt also stops a read that has no id. The read gets `TRYAGAIN`.

**Tests.** `read-before-a-doubt` failed for all eight kinds of client with a package. The Go client passed it before the fix too. The script passes.

**Cost.** The read fails even if the write turns out not to have run.
