# A busy connection that lost an unused right got NOAUTH for 20 s

Made by [the fix for cut pipelines](sigterm-cuts-a-long-pipeline.md), and found by its tester (a model), with `lost-right-refuses-for-20-seconds`.

**How it showed.** Stock ioredis had sent one `SET`, and then a `GET` each 20 ms. A key pattern was taken from its user, and 920 reads failed.

**Cause.** While it waited for the end of its pipeline, a withdrawn connection had no user at all. A busy one never falls silent.

**Fix.** It goes on with whatever its password still allows. Reading this also showed that its subscriptions ended in silence for that time; a subscriber is now closed as soon as it has its replies.

**Test.** `TestAWriterThatLosesARightKeepsTheRestUntilItIsClosed` failed before. The script then had no error.

**Cost that stays.** A busy stock client without ids whose *password* is withdrawn gets `NOAUTH` for up to 20 s before it is closed. The manual's steps move clients to the new password first.
