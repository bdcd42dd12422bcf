# Once its path had turned slow, the Go client failed every call

**Found by** a tester, which was a model. No release had it.

**How it showed.** Clients began on a quick network, whose round trip then rose to 1.1 or 2 s, or to 0.6 s without UDP. Their writes failed after 30 s, while those of clients with `NoDatagrams` succeeded.

**Cause.** A probe that takes over 1 s opens no node, and only a knock could send calls to TCP. That had 1 s for two round trips, so a running node passed for an absent one.
The verdict also took fifteen times as long as the knock, and each late reply to a probe could start its 3 s again. The case `slow-network` missed it, since it runs without datagrams.

**Fix.** A knock is as patient as a connection, so it is answered wherever TCP would work. It goes on beside the probes, which so find a healed node as soon as before. The verdict follows within 3.75 s.
A path that passes probes and loses calls had the same end, so a call also takes TCP after four exchanges that got nothing while the nodes answered other packets.

One timer for each call would have been simpler. But any outage that outlasted it would end with a login from every client, and the knock is what tells the two apart.

The first version sent its ten last probes 250 ms apart. Nodes that ran for 0.1 s in each 1.5 s missed them all, and 300 clients made 9, 50 and 69 logins, against none before.
With probes at most 60 ms apart there were none in two runs.

**Test.** `TestAPathThatTurnsSlowIsLeftToTCP` and `TestAWriteWhoseDatagramsAreLostTakesTCPThoughProbesPass`. The tester's ten clients now fail no write in any of the three runs.
The new case `slow-datagrams` has real nodes, but passed before too, since its proxy answers knocks at once.

**Cost.** The calls that meet the change still wait for about 10 s.
