# The agent never answered an `UNSUBSCRIBE` behind a burst

**Found by** a tester, which was a model.

**How it showed.** The agent was still taking in a channel's burst for one client, when another subscribed and unsubscribed. That one got no reply until the channel's next message. No release had this.

**Cause.** [The command waits](agents-unsubscribe-drops-messages.md) until the agent has heard the newest message, and looks only when it is woken. Messages that are older than its subscription woke nobody.

**Fix.** The message that is awaited wakes it. The tester proposed this.

**Test.** `TestTheAgentEndsASubscriptionThatIsNewerThanABurst`.
