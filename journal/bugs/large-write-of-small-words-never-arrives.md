# A large write of small words never arrived

**Found by** a tester, which was a model.

**How it shows.** At 4 Mbit/s, an `RPUSH` of 1,000 times 1 kB gets `UNKNOWN`.

**Cause.** The packages were patient only with one large word.

**Fix.** They go by the bytes of the whole upload.

**Cost.** A batch of over 64 KiB that meets a second frozen node waits there until its timeout.

**Tests.** `slow-upload-of-words` failed in each language. The scripts pass, as do their controls.
