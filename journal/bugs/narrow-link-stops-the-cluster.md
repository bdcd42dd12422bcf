# A catch-up of large values over a narrow link does not end

Row 41. Found by a tester (a model), with `narrow-link-never-catches-up` and `narrow-link-stops-the-cluster`. **Open; only read so far.** Both are in `test/known`, and still show.

**How it shows.** A node that missed twelve values of 1 MiB returns behind 8 Mbit/s. It is sent 80 to 90 MiB, and is not done in 100 s. With another node down, no slot serves.

**Cause, by reading.** The engine hears a peer only at the end of a frame, and a page holds at least one whole value. A frame that takes 200 ms gets its link hung up for a relay, and one that takes 450 ms gets its sender lost.

**What a fix needs.** To count arriving bytes as a sign of life is not enough: a running catch-up is begun again after 1 s without an answer (`repair.tickJobs`), and urgent pages ignore the window,
so up to 128 slots queue a value each ahead of every heartbeat. All three must change together, and the simulator's links need a bandwidth that shows it.
