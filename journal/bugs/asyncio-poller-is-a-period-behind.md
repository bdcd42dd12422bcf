# An asyncio subscriber that polled was a period behind

**Found by** a tester, which was a model, in [the fix for slow subscribers](slow-subscriber-falls-behind.md). Each drain of `get_message()` ended on the oldest change, and the newest came with the next.

**Cause.** News was kept back while the stream had something unread, and handed over by the listening task up to 50 ms later. By then the poll had got `None`.

**Fix.** A reader that finds the stream empty takes the news itself. **Test.** `test_an_asyncio_poller_ends_on_the_newest`.
