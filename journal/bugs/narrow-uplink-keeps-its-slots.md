# A node with a narrow uplink keeps some slots, and others' clients get errors

**Found by** a tester, which was a model. **Open; no fix has been tried.** It shows at ed6bd44 too.

**How it shows.** All that one node of three sends shares 1 Mbit/s, and values of 64 KiB are written at another. 20 to 84 small writes at the sound two failed in 14 s. The narrow node ended with 295 to 2,895 slots.

**Cause, by reading.** A node judges a link narrow only by what it receives. So this one finds itself fit. It loses its slots when it is suspected, its queue drains, and it is handed them again.

**Test.** `test/known/bugs/narrow-uplink-keeps-its-slots.sh`, a race.
