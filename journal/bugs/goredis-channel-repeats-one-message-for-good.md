# go-redis's `Channel` repeated one message for good

**Found by** a tester, which was a model. [Another fix](goredis-channel-drops-a-last-state.md) caused it, and no release had it.

**How it showed.** With a long `WithChannelSendTimeout`, a handler that took over a minute got the last message again in place of the next.

**Cause.** Each wait of a minute was taken for a drop, and the repeat went before all else.

**Fix.** Repeats take turns with news. A newer state of the key, or the end of its subscription, cancels one. A repeat is itself repeated only if its wait ended within a second of the minute.

**Test.** `TestARepeatHoldsUpNoStateThatChannelHasYetToGive` failed before. The script passes.

**Cost.** Such a handler may get a state twice. If a process is paused just as `Channel` drops a repeat, that state does not come a third time.
