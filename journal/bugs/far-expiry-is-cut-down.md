# An expiry beyond 2^52 ms was cut down

**Found by** a tester, which was a model, after `import --from`.

**How it showed.** `PTTL` gave about 4.5 × 10^15 for a key that had 9 × 10^18 in Valkey.

**Cause.** The import kept the deadline. But a countdown is in microseconds, and so ends at 2^52 ms, and `PTTL` showed only that. `PX` cut the deadline too.

**Fix.** Every deadline is kept whole, and `PTTL` adds what lies beyond the countdown. That still ends in 140,000 years.

**Test.** `TestAnExpiryBeyondAnyCountdownIsShownWhole` failed without the fix.

**Cost.** None.

## Seen in the same copy

The manual was wrong or silent on these two, and the product is as it was.

- **A score of -0 arrives as 0.** `ZADD` stores it so too. Valkey shows 0 in a small sorted set, and -0 only if that was added to a large one. The two compare as equal.
- **A member of exactly 1 MiB is left out**, and named. The limit counts 8 bytes more, for any command. The message now says so.
