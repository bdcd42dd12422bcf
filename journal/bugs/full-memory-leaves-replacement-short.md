# Open: at the memory limit, a replaced disk is not refilled whole

Found by a tester, which was a model, in this round.

Three equal nodes are filled until `OOM`, and one is replaced. It takes 99% of its slots, and about 160 stay at two copies of three. No data is lost: `/readyz` stays 503, and status names the full memory and its remedies.

By reading, `Leader.MoveTo` starts no move toward a node at its limit, and a full cluster's data is a little over that limit.

No fix was built. The one that suggests itself lets a move that replaces a dead voter go on into the reserve above the limit. But the owner cannot tell a replaced disk, which had room for these slots, from a repair onto nodes that are full of their own.
That would use up the room that deletes and renewals need, and its moves would never end. Telling them apart takes advice from the map to consensus, and there was no time left to simulate that.
