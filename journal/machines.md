# Separate machines

## The questions, written before each cluster

1. **Where do the milliseconds go on five servers?** The rush had a median of 16 ms at 300,000 a second, where two round trips and a sync took 7. A proxy on one machine gives delay and jitter,
   but not a network whose delay depends on the packets that it carries, or that shares the nodes' cores. The smallest cluster that answers is five servers of four cores, and three generators for 1 million a second.
   Behind such a proxy, at 20,000 a second, the pacer took the jitter for a queue and left 4 ms between frames: the median was 1.79 times the floor, and 1.23 without that rule.
2. **What breaks when fifteen servers carry the whole peak, and a zone is cut off, loses power and returns?** One machine has half their cores, and its generator is full at 600,000 a second.
   That takes fifteen servers of four cores and five generators, first for three minutes. The same machines say whether a shorter gap between frames also holds with eight neighbours.
3. **Does a machine that loses a third of its CPUs still refuse, once admission allows for stalls?** Real-time noise on one machine showed a part of the collapse, but not the stalls of the network and the disk. The cluster is that of question 2.
4. **At 1 million a second on five, does any division of the shards among workers shorten a request's 9 ms in the node?** The network's own threads preempt the workers, which noise on one machine only imitates. The cluster is that of question 1.
5. **Do twenty servers hold ten times the rush past the retry window, with a p99 within three times that of two bare round trips?** That is 80 cores of servers, and ten generators of four.
6. **What are the medians of the two releases now, in turn and beside the floor?** The cluster is that of question 1.
7. **Is a zone's return smooth, now that catch-ups and hand-overs are paced?** The cluster is that of question 2, for two minutes and later for the whole ten.
   The first such cluster had four machines with 30 to 60% of their CPUs stolen, which hid the answer. So a load of 12 s now comes first, and a machine that loses over a fifth in it is replaced.
