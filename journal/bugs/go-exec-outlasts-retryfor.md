# The Go client's `Exec` outlasted `RetryFor`

**Found by** a tester, which was a model.

**How it showed.** In an outage, with a `RetryFor` of 3 s, an `Exec` took 5.7 s. With a `MaxCalls` of 4, none of 50 more was refused. No release has this.

**Cause.** The call waited for the catalog of commands before it was admitted. The wait, `COMMAND` and the call itself each had a `RetryFor` of their own.

**Fix.** A caller that waits for the catalog counts as one call, and the time comes off its `RetryFor`. That holds for `Query`, `Run` and `Commit` too. A call whose catalog comes late still gets one attempt.

**Tests.** `TestAWaitForTheCatalogCountsTowardMaxCallsAndRetryFor` failed without the fix, at its check of `MaxCalls`. The script now gives 3.0 s, and 48 refusals.
