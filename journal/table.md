# The table: an arena and an ordered hash index

## The problem

With writes spread over 2 million registers, the table and the loading ahead for it were over 5 µs of the 12 that five cores spent on a write. Buckets
repacked their records whenever one grew, a key was hashed and searched for three times, and "prefetching" was plain loads. A record had a
header of 64 bytes, and lay in Go's heap, which may grow by half again before a collection: 20 million small registers took 4.5 GB. Huge pages for that heap
needed a trick with an untouched block, and memory came back only on a node that was nearly empty.

## The design (09ec36a)

| Question | Chosen | Not chosen |
|---|---|---|
| One index or one for each slot? | One for each range of a slot, with linear probing and its links in order | One for the node saves a miss on the bucket. But listings, the carrying and scans go through a slot in order, and would need a second index. An unordered table would need a sort for each page. The old dense array needs two or three lines and a loop of unknown length. |
| How is a record named? | 32 bits: a span and a cell. The link is those and the 32 bits of the position. | An offset in units of 8 bytes needs no table of spans, but ends at 32 GB and does not say how much to prefetch. |
| How does memory go back? | A pass over the index that moves cells out of the highest spans, when a quarter is unused | Never moving: after deletions at random no page is empty. Keeping each size class dense needs a pointer from record to link, and misses at each free. |
| Which spans does a pass empty? | The highest, as far as the others have free cells | All sparse ones. They free up only at the end of the pass, so deleting a quarter of the data would first take three quarters more. |
| Small tables? | The first 2 MB are small spans in Go's heap. Mappings go when their owner is collected. | A Close method, which every test and simulated crash would have to call. |
| Several loaders? | Each has an arena, and a merge adds a constant to each link | An arena for each slot's loader for good, whose free memory the others could not use. |
| The digest's term? | Two rounds of mixing, from the key's hash and the stamp | XXH3-128 over key and stamp, for the old state and for the new. |

Only the chosen ones were built. Keys often arrive in order of position, from the disk or a catch-up, and then crowd one end of a small table. Everything after
a run is larger than anything in it, so a lookup can gallop, and a sorted load is no slower than a shuffled one.

## Measurements

`BenchmarkAccept` decodes, finds, checks and stores changes in groups of 32, among 2 million registers in 16,384 slots. The old table is 0cd5513.
One pinned CPU, on a machine whose other cores were busy: the same binary gave from 135 to 330 ns within ten minutes. The columns are single runs,
made in turn.

| Key, value in bytes | Old, ns | New, ns | New, bytes a register |
|---|--:|--:|--:|
| 12, 8 | 558 | 169 (135 at best) | 102 |
| The same with no prefetching | 1,247 | 952 | |
| 8, 8 | 494 | 237 | 93 |
| 40, 64 | 397 | 161 | 190 |
| 200, 8 | 759 | 332 | 285 |
| 12, 256 | 726 | 332 | 350 |
| 12, 1,024 | 2,654 | 1,798 | 1,285 |
| 12, 8, among 20 million | not finished in 40 s | 322 | 86 |
| Load 2 million, shuffled; sorted (ms) | 1,315; 445 | 525; 345 | |
| Walk; walk and encode, a record | 29; 64 | 17; 35 | |

**The goal was 80 ns, and is missed.** A prototype with fixed cells of 64 bytes, counters only, took 66 to 78 in the same minutes. With 100 registers, all in cache,
this table still takes 103 ns, so what is left is instructions and not misses: decoding a general change, and finding the link once to prefetch and once to use it.

| Step by itself | Gain |
|---|---|
| `Place` in four words, so that it stays in registers | 176 to 135 and 144 ns, with the prototype at 67, 72 and 66 beside them |
| A cursor in `wire.Reader`, and varints read eight bytes at once | Lost in the noise when it was measured |
| Freed cells used again at once, and a lone part fetched ahead | Values of 1 KB: 1,800 to 1,383 ns at best, in noisy runs. `Free` had been a fifth of the profile. |

A value of over 256 bytes is a part, and its set is still an object in Go's heap, in small pages. That is the step between the rows for 256 and 1,024 bytes.

One real node, 12-byte keys and 8-byte values with no ids:

| Registers | Resident | Load from disk, four cores | A client sees kill -9 after |
|--:|--:|--:|--:|
| 2 million | 250 MB | 0.25 to 0.30 s | 23 to 27 ms |
| 20 million | 1.45 GB; 1.54 after a restart | 2.0 s | 35 to 37 ms |

## Wrong guesses

- The first profile looked like cache misses. Running the prototype and a tiny table beside it showed that a busy sibling core doubles all of them alike.
- Deleted records go at about 20,000 a second, and we took the idle tick for the cause. Asking for a busy tick changed nothing: the limit is
  `Limits.TidyRecords`, and most records need one pass to be covered by the header and another to go.

## Sets of parts in the arena (84fa894)

With UUIDs each register has packs from its fourth write on. Each set and its leaf were objects in Go's heap, marking millions of them took 2 to 3 s, and slots failed over.

| Option | Verdict |
|---|---|
| Cut sets from slabs in the heap | Tried as an experiment: marking fell to 0.3 s. It never gives memory back, and still takes three misses to reach a pack. |
| A longer tail, so that few registers have packs | Each write would send up to 2 KB of old receipts. Not built. |
| **A set and up to 128 entries in one cell**, which the record names | Sets move, so a compaction must visit them, and a `*Parts` lasts only until its set changes. Larger sets, drafts' twins and the owner's caches have an annex in the heap. |

A walk fetches sets ahead, and `Ascend` each part's data, which serves the carry. Those came in the same commit, and were not timed alone.

`regrid bench spread --ids uuid`, a million registers, 4,096 callers, five nodes of two cores, 25 s after 15 s. In turn, with other work on the machine's remaining cores; steal at most 0.1%.

| | Writes a second | p99, ms | Longest wait, ms |
|---|---|---|---|
| Before | 270,000; 283,000; 303,000 | 92; 82; 81 | 256; 299; 293 |
| After | 315,000; 415,000; 473,000 | 43; 28; 24 | 86; 116; 53 |

The collector has left the profile. System calls are now 36% of it and waiting for memory 15%. These runs end before the retry window does, so no pack had begun to age out.

## Values of 257 to 1,024 bytes (2fd48c1)

We expected the change above to speed these up too. It did not: `bench values` made 258,000, 243,000 and 386,000 a second, against 354,000, 308,000 and 291,000 before, which is
noise or a loss, though in a fifth less memory. Their cost is more likely the part itself: a cell freed and another filled, a hash, and a carry that never skips such a register.

| Five nodes of two cores, three runs each, steal at most 0.3% | Reads and rewrites a second | Patches of 8 bytes in 1,000, a second | Peer bytes a patch |
|---|---|---|--:|
| Always a part | 242,000; 352,000; 405,000 | 258,000; 216,000; 177,000 | 630 |
| Always in the head (3741088) | 324,000; 466,000; 425,000 | 149,000; 78,000; 150,000 | 4,300 |
| **In the head until a change keeps most of it** | 445,000; 433,000; 291,000 | 259,000; 172,000; 269,000 | 710 |

A head travels whole, so the second makes every edit, expiry or renewal send the value. The third asks the differ, and so needs no list of commands. Its patches'
bytes include each value's one move to a part. Earlier releases read such a head as it is: a cluster was taken back and forth with these values.

That machine's speed swung by half within minutes. On another, the first and third made 270,000, 275,000 and 276,000 against 339,000, 326,000 and 358,000, with a p99 of 32 to 44 ms
against 20 to 23, and steal of 0.2 to 4.9%. So the gain is about 23%.
