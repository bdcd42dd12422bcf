# Receipts that cost no write of their own

## The problem

Two and a half minutes after a key's last write, its owner proposed it once more, only to drop the receipt from its head. No run of 30 s sees that.
On [fifteen servers](where-the-time-goes.md) an earlier load's receipts probably added 30% to the accepts. Where keys are seldom written, it is 100% for good.

Keys that are written every second never meet it. So `spread-held` does not, and in the peak's steady state only about one write in forty does (e^-3.75, estimated).

## Options

| Option | Verdict |
|---|---|
| Each member trims the head by itself, since a digest covers only the ballot | Not built. Every member would need a hand of its own and know what a head means, and equal ballots would no longer mean equal bytes. |
| Wait for eight windows, not one and a quarter | It only delays the cost for keys that are written once, and an idle cluster would keep them as long. |
| Never drop them while there is room | An idle cluster would keep 40 bytes a key for nothing. |
| **Put it off while the node is busy and has room to spare** | Built. No promise says when a receipt goes, and a head holds 104 bytes of them at most. |

A *chore* is such a change. Slots keep no time for chores: when the node stops putting them off, all of its slots are looked through once. Packs and absent keys are no chores, since nothing else bounds them.
"Busy" is a count of operations and not the processor's load, so that the simulator plays both sides. A prefix's limit counts receipts, so a cluster with such limits puts nothing off.

## Result

Five nodes that shared five cores of a busy machine, with a retry window of 8 s, took 100,000 adds a second on 20 million absent keys. Measured from the 13th second, in turn:

| | Accepts a second at a node | µs of CPU | p99, ms |
|---|---|---|---|
| c1b97172 | 194,000; 193,000; 195,000 | 31.1, 29.8, 30.3 | 3.8, 3.3, 3.5 |
| With chores | 101,000; 101,000; 102,000 | 28.4, 29.1, 28.8 | 2.9, 3.5, 113 |

The CPU gains little here, because at that rate most of it is the steps' fixed cost, and those accepts rode along. They count where a node is nearly full. The 113 ms were not traced.
