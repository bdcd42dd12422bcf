# An error before a subscriber's close ended a stock ioredis program

**Found by** a tester, which was a model.

**How it showed.** In an outage of 6 s, a program with a stock ioredis subscriber died of an uncaught "Command queue state error". It survives a killed Valkey.

**Cause.** Before it closed the subscriber of a channel or a prefix, a node said why, in an error that answered no command. Redis never does that.

**Fix.** Only regrid's own clients get that error. A stock client is just closed, as a key's subscriber always was. That holds too for a subscription that is confirmed only so that its library asks again.

**Cost.** Someone at `redis-cli` no longer sees the reason. The node logs it, for one subscriber a second.

**Test.** `TestOnlyRegridsOwnClientsAreToldWhyTheirSubscriptionsEnd`, which failed before. Tests that expected the error and then the close now expect the close at once, or greet the node as an own client.
