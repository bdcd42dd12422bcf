# A node outside a slot asks its late former owner

Found by a model that wrote none of the code, in a seeded story that gives random minorities slow links ([the check](../check-core.md)).

## How it shows

Four nodes have three replicas. The round trip to one grows to 500 ms, and it gives up its slots. Three seconds later, the other nodes each write 60 keys that they have used before, twenty times a second.

| | Refused, of 7,200 |
|---|---|
| 2e7f36f2 | 6, 10, 14 |
| ed15fc2 | 12, 15 |
| 2e7f36f2, with keys that were not used before | 0 |

No answer is wrong. A cluster with as many replicas as nodes is not affected.

## The cause

Only members are told of a resignation or a new owner. Any other node keeps its route for as long as it hears the former owner, and a late node is heard.
So the slot's next requests go there, until the first is turned away a round trip later. The node asks the members only when all its tries are back, which takes a second round trip. By then the first requests' 800 ms are over.
It happens once for each slot and node.

## The fix

| Rule | Errors in that run |
|---|---|
| None | 14 |
| Ask the members once a request has waited 200 ms on a link that is as far behind | 1, 5, 1, all `UNKNOWN` |
| Also forget the routes to a neighbour whose frames begin to say that it is unfit | 0, 0, 0 |

The first rule alone sends pipelined writes again while they are in doubt, which cannot always be settled. The second alone misses nodes that share no slot with the late one, since their link is at rest.
A member's answer is trusted for a second, so a far owner is not doubted at each request.

`TestANodeOutsideASlotDoesNotWaitForItsLateFormerOwner` fails without either rule.
