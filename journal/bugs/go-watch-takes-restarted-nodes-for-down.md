# A quiet Go client took restarted nodes for down, so its Watch went back to a frozen one

**Found by** a tester, which was a model.

**How it showed.** Clients read some keys, and then only watch. Two nodes of three are restarted in turn, and 8 s later the third freezes. 111 of 200 clients heard the next change after 2.9 to 3.6 s.

**Cause.** The end of an idle connection marks its node as down, and only a later choice of a node probes it. So at the first choice all the others were down.

**Fix.** While a client has a connection for watches, it probes the nodes that are down once a second. In the script, all 100 then heard the change within 1.8 s.
I first meant to prefer a node that is down to the one that has just failed. That would have left the same wait where `Addrs` has [other names](go-watch-meets-its-frozen-node-by-name.md) for the nodes.

**Cost.** A watching client dials each dead node up to once a second.

**Test.** `TestAWatchFindsOutThatNodesAreBack` failed before.
