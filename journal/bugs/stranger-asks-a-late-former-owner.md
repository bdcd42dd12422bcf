# A node outside a slot asks its late former owner

**Open.** Found by a model that wrote none of the code, in a seeded story that gives random minorities slow links ([the check](../check-core.md)).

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

## What might mend it

Neither was tried.

- Forget the routes to a peer when its frames begin to say that it is unfit. That costs a question for each slot that it still owns. A link at rest would bring that news only with the first reply.
- Ask the members at the first refusal. That saves little, since requests go to no new owner while the old one may still answer.
