# Vouching for single registers

## The problem

A member's yes covers all that came before in its slot. So one that is behind counted for nothing, and a slot whose majority needed it was down until the catch-up had ended.
That took [seconds for a million keys of one tag](bugs/large-tag-stops-at-a-failover.md), and [never ended on a disk without room](bugs/overfull-member-beside-an-empty-disk.md).

## Options

| Option | Verdict |
|---|---|
| A faster copy | It only moves the size at which the slot stops. Not built. |
| The member stores every accept from some seq on, and its usual yes counts for those | One yes would have two meanings, and one difference that does not apply breaks the chain. The member needs new state. Not built. |
| Merge each key at its first use | Transactions need all of the slot merged, to see which are torn. Not built. |
| **One more message: "accept this register, and say whether you hold it"** | That is Paxos's phase 2, so the member keeps nothing new, and the owner does the counting. |

The owner still chooses its proposals in order, so replies, barriers and transactions did not change. What it gives up is that the first chosen seq stands for the sweep.
A read must then beat an unfinished write by itself, so each key is accepted anew before its first use. A tenure that does not vouch pays one test for nil in each proposal and answer.

## The takeover had the same fault

It listed both copies wherever they differed. But a copy that is exact at a ballot has every register as of then, so only what the laggard has accepted *above* that ballot can matter. That is a few accepts, however much it lacks.
To find them, each bucket of the table notes its highest ballot, in eight bytes that were padding. Patches use that too. They used to fail once the differing buckets had 2,048 records, which in a large slot is five changed keys.

A laggard that campaigns sees from its first page that the listing will be long, and names the member with the latest copy.

## Figures

A million keys of one tag, three nodes on four cores of a busy machine, and 200 adds a second for 8 s from the kill.

| | Errors | Longest wait, ms |
|---|--:|--:|
| Before | 1,165 of 1,792 | 818, and failed |
| Vouching, begun after 20 ms without progress | 216, 0, 215 | 812, 289, 820 |
| **Begun at the first tick without a chosen seq** | 0 in five runs | 71 to 153 |

The second row was a mistake: a takeover counts each page of its catch-up as progress, so it began only if a page happened to be slow.

## What else went wrong

- **A threshold of eight pages' bytes** missed slots of many small keys. It is now one page, of bytes or of records.
- **Counting the candidate's differing buckets** never showed a long listing, since a laggard has few buckets.
- **Skipping the listing broke a story of a narrow link.** A small slot that a request awaited had passed the large ones only because their listings took one more trip. Its catch-up now starts as awaited.
- **The search did not catch three planted mistakes at first.** With one register, a patch always caught the laggard up, so hardly any path vouched. Its worlds now have copies that never end. In the simulator, one seed in five vouches.
- By reading: proposals from before the start are found by their ballots, and a key's later state hides its earlier one. So they are chosen together. And a tombstone that the owner has swept cannot be found at all, so vouching does not begin while one may be unchosen.

## What is left

- After a takeover, scans still wait for the whole catch-up. Transactions and bound keys [did too](bugs/transaction-waits-for-a-whole-catch-up.md). Expired keys are not collected until then.
- A member that has rebooted is not trusted until it has the slot, and so cannot vouch.
- If no elector's copy is exact, as when all have restarted, the takeover lists.
