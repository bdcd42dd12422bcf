# A late `init` revived lost slots as empty

Found by a tester, which was a model: row 5 of the list of known bugs.

## How it showed

`init` lost its connection to n3 in its last step, and the cluster became healthy all the same. Much later n2 and n3 lost their data files. The slots refused, rightly, and status
advised running `init` again. That made them serve, with 100 acknowledged keys absent.

## Cause

Founding a slot is a vote that it is empty. The right to found was a claim in the identity file, which only `init`'s last step used up. n3 had got its map by gossip and its slots by
catch-up, so it kept that right through its whole life, and beyond the loss of its data.

## Fix

The vote is true exactly if the node has never taken part. So the order is now fixed: found, then have a map, then have links.

- A node has no links until it has a map.
- A claimed node that is offered its cluster's map founds its slots first. That a map exists proves that `init` claimed every node. So an `init` that reached one node finishes by itself.
- A claim beside a map, which earlier releases could leave, is dropped unused.
- A claim in a directory with a sign of being old is dropped at the start, durably, before the sign can be cleared. It may be a copy from the time of the claim.

## Wrong guesses

The first plan was to drop the claim when the map arrives. But if `init` has reached only one of three nodes, its gossip would then take the claims of the other two, and no slot could ever serve.

The tester suggested refusing `found` while the file has a sign. A sign is cleared once the node has caught up, and the claim would outlive it.

The copy of a claimed directory was not in the report. It came up while asking what else founding without a command could do, and the test showed that the old code had that door too.

## What is left

A volume that is reverted, with no sign, to the moment of its claim founds again. It then equals a snapshot from just after `init`, and counts as one hidden old disk.

## Cost

None that was seen. The advice to run `init` again is needed only by a node that has no map.

## Test

`TestALateInitDoesNotStartLostSlotsEmpty`, for a lost file, an early copy, and a claim left by release 4. Without the fix all three end with a healthy cluster that serves the slots. The tester's script passes.
