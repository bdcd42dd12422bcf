# Who subscribed before `configure --channels` heard no message, and no end

**Found by** a tester, which was a model, before channels were released.

**How it showed.** A program subscribed, its `PUBLISH` failed, and the operator configured the prefix, as the error says. The subscriber went on getting the states of the channel's register, as if that were a key.

**Cause.** A subscription was of a key or of a channel by the map at its start, and nothing looked again.

**Fix.** A change of the prefixes wakes every subscriber of a key, and each message of a key is checked against them. The connection then closes. regrid's own clients take a key that turns into a channel for a gap.

**Test.** `TestWhoSubscribedBeforeItsNameBecameAChannelIsDisconnected`.
