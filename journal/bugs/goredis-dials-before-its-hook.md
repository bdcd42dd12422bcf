# A new go-redis client could fail its first command

**Found by** a tester, which was a model.

**How it showed.** With `MinIdleConns` equal to `PoolSize`, and `DialerRetries` 1, one or two clients in a hundred got "these options are copied from another client". No release has this.

**Cause.** go-redis's constructor starts to dial before the package can add its hook, and a dial without the hook is refused. Once all its dials have failed, the pool gives commands that error.

**Fix.** The package restores go-redis's default of five tries, 100 ms apart, so a later try has the hook. No dial through the hook fails, so those settings had no other effect.

**Not chosen.** To let a dial without the hook wait for `New` and go on. One that arrives late looks the same as that of a client with copied options.

**Tests.** `TestADialThatBeginsInTheConstructorFailsNoCommand` failed without the fix. The script passes.

**Cost.** Such a first command may wait 100 ms. If the constructor is held up for 0.4 s after its first dial, the error can still come.
