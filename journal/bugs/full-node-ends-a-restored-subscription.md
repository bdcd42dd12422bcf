# A full node ended a stock client's restored subscription, in silence

**Found by** the model that built [subscribing in an outage](../subscribing-in-an-outage.md), by reading.

**Cause.** A node at a limit refused the command, and kept the connection. Libraries subscribe again only after a close.

**Fix.** A limit now ends such a command as an outage does: after 3 s come the confirmation, the error and the close. No node can tell a restored subscription from a new one. So that holds for every stock connection that has nothing to lose: it has sent no command on a key, and has no subscription that is older than those 3 s.

| Option | Why not |
|---|---|
| Close every connection at a limit | One key too many would end all the others, again and again, since they are restored in one command. |
| Confirm, and join when there is room | The follower would be stale in silence meanwhile. |
| Go by the connection's age | A slow login or a long listing would pass it. |

**Cost.** A new subscription on a new stock connection is confirmed before its error, and its library keeps trying. A prefix with too many keys is then read every 3 s. Our own clients get the refusal as before.

**Tests.** `TestALimitClosesAConnectionThatMayBeRestoringItsSubscriptions`, and one for the connections that are spared. Two older tests of the limits now use such connections.
