# A pipelined read got `OOM` through the packages

**Found by** a tester, which was a model.

**How it shows.** At a prefix's limit, a `GET` between writes fails.

**Cause.** It took an id, and so needed room for a receipt.

**Fix.** It is asked again without one. If a later write of its key has succeeded meanwhile, or [is in doubt](package-read-sees-a-later-write.md), it gets `TRYAGAIN`, as any overtaken command does. So [reads between deletes](package-read-is-overtaken-at-a-limit.md) still fail.

**Not chosen.** With no ids for reads, each pair of a read and a write would take a round trip, and go-redis's long pipelines would pass their deadline.

**Tests.** `reads-at-a-limit` failed in every package. The script passes.
