# A write that an earlier release refused could still run

**How it showed.** By reading, when collections were added. An attempt of `ONCE id HSET ...` is held up in a paused node or proxy. The retry meets release 5, which refuses it with `ERR`, and the caller is told that nothing changed.
The upgrade is finished within the retry window, the first attempt arrives, and it runs.

**Cause.** A register saves a receipt of each error, so that a late duplicate meets the same one. Release 5 cannot save one for a command that it cannot parse, either as the client's node or as the owner.
But its `ERR` looked like the register's own.

**Fix.**
- An owner's "malformed" is now `TRYAGAIN`, which speaks for one attempt. After a try in doubt, the forwarder makes it `UNKNOWN`.
- The words of the client's own node cannot change. So a client that gets a failure while an attempt is in doubt asks `REG.RESOLVE`, which either confirms the error or closes the id.
  The packages did that for their own ids, but not for a caller's. The Go client did it only for scripts. It costs one round trip for each such error.

**Not chosen.** Refusing new commands whose ids are dated before the finish. An id may be dated 30 s ahead, so they would have been refused for that long, and each later release would need another date.
