# A node of a large cluster never reached an owner whose corners were down

**Found by** the seed 530040833.

**How it showed.** A node with no copy of a slot refused its requests for as long as the relay in the grid's corner was dead. A member kept naming the owner, and could have relayed.

**Cause.** That member is tried once the owner has been silent for 150 ms. But requests that are refused at once need the owner for only 20 ms, and the silence of a peer that was not needed begins anew. With a request every 100 ms it never added up. This takes more nodes than make a full mesh, and both corners down, or the only one.

**Fix.** The member is also tried from the third knock on, which is due after the same 150 ms.

**Test.** `TestAPeerThatIsNeededOffAndOnIsSoughtThroughItsGuide`, which is among the heuristics' tests.
