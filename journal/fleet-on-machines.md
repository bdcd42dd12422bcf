# The peak on fifteen servers, and the rush on 1,000 nodes

## The questions, written before the machines were borrowed

1. **Do fifteen four-core servers carry the whole peak for ten minutes, while a zone is cut off, loses power and returns?** Nothing may fail, no key may stall for over 250 ms, and the p99 with the zone away must be within 1.5 times that before.
   [Last time](where-the-time-goes.md) 1.1 million operations failed. [Graded relief](relief.md) and [admission beside slow peers](slow-peers.md) came of that, and have run only on one machine, which has half the cores and no network.
   That takes fifteen servers and seventeen generators, and some spares to choose from.
2. **Do 1,000 nodes carry the rush through a zone's loss, and a power cut with some machines missing,** while clients go straight to owners and `status` is polled?
   On one machine [300 nodes](fleet.md#one-script-for-all-the-stories) starve at 100 operations a second. The rush once [needed 84 machines](scale.md) for its packets. I start with fewer, and add machines only if their tunnels or cores are full.
