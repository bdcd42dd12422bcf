# keyv and Rails dropped a bulk write across slots in silence

**Found by** a tester, which was a model. It was a known limit.

**How it showed.** `setMany` and `write_multi` returned, and had written nothing.

**Cause.** They send one transaction or `MSET`, which is refused across slots, and both hide errors. Rails even swallows one that its error handler raises.

**Fix.** The manual has a set-up for each that writes key by key. keyv does so if its store has no bulk methods, and Rails if its client is a `Redis::Distributed`, even of one server.

**What I rejected.** Splitting such a write at the node or the agent. Other callers rely on its being atomic.

**Cost.** A write for each key, one after another in Rails. Without the set-up, both still hide the error.

**Tests.** `test/clients/node/libraries.test.js` and `test/clients/ruby/test_rails.rb`. Each new case failed with the stock set-up.

## keyv's `hasMany` and `clear`

A second tester, which was a model, found that with that set-up `hasMany` threw `CROSSSLOT`, and `clear()` returned in an outage as if it had worked. The store's `clear` only emits its error, whatever `throwOnErrors` says. The manual's set-up is now a small subclass, which leaves `hasMany` out too, and throws what is emitted during a `clear`. The tests take that class from the manual's text.
