# go-redis's `Channel` kept an old value in silence

**Found by** the manual, which admitted it. A tester, which was a model, reproduced it (row 32 of the known bugs).

**How it showed.** With its only node frozen, `Channel()` gave nothing in 20 s, while `ReceiveMessage` had an error after 6 s.

**Cause.** The package reports by an error reply, and `Channel` passes on only messages.

**Fix.** After the error, each key gets one message with the payload `?`, which is `regridredis.Unreadable`. So do the keys of a subscription that is refused, and all keys when the login is. Once a key is served again, its state comes even if it has not changed.

**Test.** The suite's `blind-stream`.

**What I rejected, and got wrong.** A read that fails with `redis.ErrClosed` makes go-redis close the channel, and needs no new payload. But that is for good: a `range` would end at the first outage, and a `select` would get nil messages. The error's text as the payload has a space, and would pass for a value.

**Cost.** Readers must know the payload. One that only cuts at the space takes it for an absence.

**In the other clients.** They raise or emit the error wherever they give messages.
