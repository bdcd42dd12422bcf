# What an operation costs in the engine

## The problem

At 9280c1ca five nodes of four cores made about 1.36 million spread writes a second, where twice Valkey is about 2.4. One hot register had become slower than at ed15fc2.
And the survivors of the peak need every microsecond ([headroom.md](headroom.md)).

## Method

Unless it says otherwise, a figure is from a shared machine with a load average of 40 to 200, where one build's speed swung by a factor of two. So two builds of the five-engine benchmark ran at the same time on one CPU,
with 2 million registers and huge pages, and each reported its CPU time for an operation. A ratio is one such run of 6 to 9 s. **Nothing within 5% of 1 is sure from one run.** Cachegrind counted instructions.

## What each change gained by itself

| Change | Measured by | Gain |
|---|---|---|
| [Cohorts](cohorts.md) | Spread writes | 1.05, 0.99, 0.90, 0.92 |
| [Polls](cohorts.md#polls) | Spread reads | 0.58, 0.59, 0.65 |
| Check the members' room by the panel, and not the slot's list | A cluster's profile | The misses were 3.1% of it |
| … and once for many writes | Spread writes | 0.95, 0.98, 0.97 |
| Slots on cache lines again, with their count of bytes in the first | Spread writes | 1.00, 0.87, 0.89 |
| Prefetch the lanes of the packs that a change looks at | The rush; one register | 0.98, 0.93; 1.02 |
| Huge pages for a node with one worker | Two such nodes at once: writes; reads | 0.93, 0.81, 0.87; 0.84, 0.89, 0.83 |
| A round of the carry takes at least 64 MiB | One register on five nodes, one run each | 3.13 µs to 2.17, and 619 disk bytes to 415 |
| [A busy register's turn ends](bugs/hot-register-fills-the-disk.md), with the last | One node of two cores, one run each | 1.41 million adds a second to 1.72, and 104 disk bytes to 38. ed15fc2: 1.49 and 86 |
| Prefetch a round's later requests; hash a key's slot four bytes at a time | | Not timed. The second was 1.8% of a read's profile |

**The slots had lost their alignment unnoticed.** Go puts a header of 8 bytes before an object of over 512 that has pointers, and a slot had grown to 656. They are now cut from arrays.

**The carry was half of the steps for one hot register.** An empty cluster has 16,384 headers, and carrying a byte for each new one went round them many times a second.
Pausing between rounds would make the window a sawtooth, and the store would give extents back and allocate them again. So the rate is lowered instead. A small commit still earns its half block, which keeps a lone writer's file small.

**Huge pages are still not joined on a node of several cores that is not wide.** A join stops its worker for up to 10 ms, and a driver at three quarters of a core is just what the peak's survivors have. That was reasoned, and not measured.

## What did not

| Idea | Result |
|---|---|
| A short path that overwrites a plain record (cdf6e4d8, removed in fd4e1605) | 1.01, 1.00, 1.00 |
| One decoder without calls for plain changes | 360 of 26,300 instructions, so it was not timed |
| Profile-guided optimisation | 8.5% fewer instructions, and 0.96, 0.96, 0.98, 0.98. It needs a profile kept up to date, and a second build of every package |
| A lane in one cache line (e450d99 again, since the cache is now busier) | The rush 1.07, 0.99, 0.98; spread 1.01, 0.96, 0.99; one register 1.03, 1.03 |
| Prefetching for writing, for requests that pass between workers | In C, six lines from another core took 122 to 131 ns against 130 to 138 |
| Marking a lane's home as its receipt is made | A spike gained 4% of one register's step. But a working copy can be dropped unsealed, and the mark would then name a receipt that does not exist |

## Where the targets stand

A quiet machine of 32 cores, by `scripts/figures.sh`, in turn, with 4 s a run and at most 0.6% of steal. Every answer was checked. d844fec6 has other work of the same day, such as [the driver apart](driver-apart.md).

| Row | 9280c1ca | d844fec6 | Target |
|---|---|---|---|
| `spread-4`, millions a second | 1.47, 1.58, 1.45 | **1.80, 1.79, 1.76** | Missed: 1.35 times Valkey's 1.25, 1.37 and 1.32, and not 2. It was not held for 150 s |
| `reads-1`, µs a read | 3.5, in one earlier run | **2.6, 2.3, 2.7** | Missed: 1.5 |
| `hot-closed`, millions a second (p99 in ms) | 1.32 (11.4), 1.37 (11.4), 1.33 (11.6) | **1.87, 1.91, 1.99 (6.2 each)** | |
| `hot-2m`, p99 in ms (the generator's own lag) | Not run | **88 (9.3), 25 (9.3), 12 (6.9)** | Missed: 10, though all 2 million were answered |
| `alone-4`; `alone-8`; `alone-16`, millions a second | 2.20 on 16, in one earlier run | 1.11, 1.12, 1.18; 1.75, 1.79, 2.04; 2.48, 2.57, 2.64 | Missed: 1.6 and 2.3 times, for 1.7 and 3 |

Two fifths of a read on one core are now the kernel's, which alone is most of its target. On 16 cores a write costs 5.0 µs against 3.4 on four, and no lock shows in the profile.
That fits [what a busy machine's cores are worth](headroom.md#the-writes-cost-is-the-machines).

## What is left

A spread write takes 25,000 instructions in five engines, and prefetches about 90 cache lines, counted from the code. With a dozen fetches under way a line costs some 20 ns.
On the quiet machine the prefetches are a tenth of the profile, the kernel a fifth, copying 3%, and no other function much over 2%. Twice Valkey needs a third less of everything.
Receipts in a table of lanes were not built: writes with no ids at all had saved only a fifth to a quarter, and an entry must be chosen together with its register, which needs groups of slots and a new format.

## One hot register, again

On a quiet machine `hot-closed` made 1.51, 1.55 and 1.46 million a second, and `hot-2m` fell behind at the same rate. The owner's step is serial, and has 0.4 to 0.5 µs of an add's 1.3. Half of that applies the add, and a quarter seals.
A third of the step is in the table of lanes, which each add visits three times: to note its id, to mark its home, and to drop its pack.

Three nodes of two threads made 1.60, 1.69 and 1.64 million at 6c3289d6, in turn with 1.48, 1.31 and 1.55 now. No one function explains that: ids have gained a user and a chain, and the table a second bucket and segments.
**A wrong guess** was that the id, now of 48 bytes, stalls the processor each time that it is copied, since samples gathered at those copies. Passing it by pointer took `BenchmarkHot` from 246 ns to 250, and was not kept.

### A third look

Two builds ran at once on the same cores, since the machine's speed swung by half. Whole clusters of three nodes took 1.15 to 1.27 times the CPU of 6c3289d6 for an add, even after the changes below. Their profiles have the same shape:
a fifth of the difference is in `register`, a seventh in `front`, and the rest everywhere. **So the loss is only partly won back.**

A bisection of the 700 commits, with three to five pairs for each, found two steps. About a tenth came between 972966ce and 64599c48, where receipts gained their users and room came to be judged by the whole operation.
0c6e8f82 added 2 to 8%, by asking for each command whether the node has a map. The answer took a chain of loads and a search of the formats. It had only 1% of the profile's samples, so I had passed over it.

| Change | Measured by | CPU with it |
|---|---|---|
| Ids by pointer from the decoder to the receipt, and a prefetch that reads only the lane (293978ec) | Five engines, one register | 0.93, 0.92, 0.92, 0.93. They are then at 1.05 to 1.07 of 6c3289d6 |
| That, [lanes in pages](garbage.md), and checks for old owners only during an upgrade | Three real nodes | 0.95, 0.98, 0.99 |
| The oldest release among the peers is worked out when the node's record changes | Three real nodes | 0.93, 1.02, 0.95, 1.03, 0.99. A constant in its place: 0.98, 1.04, 0.95, 0.96, 0.98 |
| A transaction's book is prefetched, its slot's undos are so without a wait, and the lanes of its tail are looked up only if room is short (2d99864a) | Five engines, spread transfers | 0.96 to 0.99 in seven pairs, and 1.06 in one |
| Parsers fill in a pooled operation, and numbers are read eight digits at a time (da2a3f1a, removed in 93f0e880) | The parser; three real nodes | 0.88; but 1.06, 1.01, 0.99, 0.97 |
| Prefetching a slot's place in the node's list; filling an event in where it lies | Five engines, spread writes | 1.00 each. The samples moved to the next load. A few lines each, not committed |

The earlier try of ids by pointer was timed in `register` alone, where all is in the first cache. A copy of a struct that has just been written must wait for every earlier store, and that is long only beside real misses.
