# `recover` started slots on a lost node

Found by a tester, which was a model: the second part of row 49 of the list of known bugs.

## How it showed

While n4 was being removed, the other three lost their disks. `recover` said that 8,320 slots start empty, but they stayed without an owner, and each repeat did the same.

## Cause

The map must have one active node, so the last stays even if it is lost. `recover` founded slots where the map wanted them, which was there.

## Fix

Slots are founded only on nodes that have just answered. If a lost node would stay active, the nodes that are left become active again, whether they were leaving, replaced or out.

Reading that code showed three more ways to the same end, all reproduced in a test:

- Newcomers were added *after* the lost were taken out, so the last lost node stayed beside them.
- A newcomer with that node's name was refused.
- A newcomer that had stopped in the last 10 s was still taken to be waiting, and given slots.

## Cost

Such a `recover` cancels the removals that were under way.

## Tests

`TestRecoverGoesOnWithANodeThatWasLeaving` and `TestARecoveryPlacesSlotsOnlyOnNodesThatRun` both failed without the fix. The tester's script passes.
