# A long script with writes never ends

**Found by** a tester, which was a model. **It is open.**

**How it shows.** A script that computes between 8,000 writes got `TRYAGAIN` at every try on an idle cluster. Valkey takes 30 ms.

**Cause.** Each slice that calls a command first makes all earlier writes again (`register/long.go`), so the time is quadratic.

**No fix was tried.**

**Test.** [`long-script-with-writes-never-ends.sh`](../../test/known/bugs/long-script-with-writes-never-ends.sh), expected to fail.
