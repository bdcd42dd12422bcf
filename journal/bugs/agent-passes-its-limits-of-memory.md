# The agent took gigabytes past its limits

**Found by** two testers, which were models. None of it takes more than a paused client or a short outage.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One paused subscriber of 32 channels took 1.6 GiB | The limit of 32 MiB was for each channel | It is for the subscriber | `TestASubscriberOfTheAgentHasOneLimitForAllItsChannels` |
| 800 clients that each wrote 1 MB in an outage took over twice that | A command no longer counted once it was parsed, and each connection could always read its next | A long one counts until it is answered. Beyond 320 MiB, further long ones are skipped with `TRYAGAIN` | `TestTheAgentCountsALongCommandUntilItIsAnswered` |
| A slow subscriber got 3 MB of old states over TCP | The kernel's send buffer took them | `TCP_NOTSENT_LOWAT`, as at a node. Its script now gets 32 KiB | `TestASlowSubscriberOfTheAgentSkipsOldStates` |

**Cost.** Over 320 MiB of long writes at once get errors, also on a sound cluster. Making them wait would need room to be set aside for each whole command, or half-read ones could fill it all.

In the scripts, the paused subscribers now leave the agent at 92 and 94 MiB. The 800 writers still take it to 1,254 MiB, just within what that script allows: each command is held in several forms.

**Left.** A subscriber that has lost messages keeps its connection, and what was held for it, until it reads again.
And a pipeline of scripts or `GETEX`s with large replies is still held whole, up to 1,024 replies: 600 of 500 KB took 1.2 GiB. Only plain reads can be dropped and asked again. Sending writes in small rounds until their replies are known would slow every pipeline of counters, and was not tried.
