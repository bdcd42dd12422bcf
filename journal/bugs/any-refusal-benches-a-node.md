# Any TRYAGAIN could bench a sound node

A tester found it by reading `cluster/weak.go`, before it was released.

**How it showed.** Three nodes carried 15,000 writes a second. Clients of one repeated `PSUBSCRIBE` 800 times a second at the limit on prefixes. Within 4 s that node had given up all its slots.

**Cause.** Refusals for load were counted as all `TRYAGAIN` but those for a user's rate. Limits on watches, overdue keys and clocks that disagree give that word too.

**Fix.** The front counts the two replies that overload gives. The same run then benched nobody. The test is `TestOnlyRefusalsForLoadCountAsOverload`.

**What is left.** An owner's overload counts at the node that forwarded the command. Floods of costly scripts on three nodes benched nobody, but an owner outside that node's group was not tried.
