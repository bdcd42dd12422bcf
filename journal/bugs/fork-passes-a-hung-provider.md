# A fork went ahead beside a hung credential provider

**Found by** the models that built it; the journal had it as left.

**How it shows.** The child inherits the provider's held lock.

**Cause.** The wait ended after 5 s.

**Fix.** `os.fork` waits 30 s, and then raises `BlockingIOError`. A fork that bypasses `os.fork` waits too, but CPython only prints a hook's error, and goes on.

**Tests.** `test_a_fork_is_refused_while_a_provider_hangs` failed before.
