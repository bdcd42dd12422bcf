# Subscribing in an outage

## The problem

A node closes a follower whose slots it cannot read for 3 s. The library connects again and repeats its `PSUBSCRIBE`, which the node refused on a connection that stayed open.
Libraries subscribe again only after a close, so stock ioredis, go-redis and redis-py heard no more, two of them in silence. The packages had the same hole by rules of their own.
Seven scripts showed it. Three earlier fixes had each covered one library.

`SUBSCRIBE` never had the bug: it is confirmed at once, and its connection closes 3 s later.

## Options

Only the last was built. The others fell by reading ioredis 6.2.

| Option | |
|---|---|
| Let the command wait until the slots serve | A node that is cut off would keep its followers for good, in silence. |
| Refuse it, and close | ioredis forgets a pattern that was refused. |
| Close with no reply | ioredis repeats the command only with `autoResendUnfulfilledCommands`. Nobody learns the reason, such as which key is overdue. |
| Confirm at once, before the prefix is read | A limit could no longer be the command's reply. A prefix with too many keys would have its library reconnect without end, and take the connection's other subscriptions with it. |
| **Confirm when the 3 s are over, give the error, and close** | A new subscription then ends exactly as a standing one does, which every library already survives. The 3 s also pace the reconnects. |

The error is left out if a stock client has another command waiting, since ioredis would take it for the refusal of that, and forget an `SSUBSCRIBE`.

## The packages

The close also tells them an outage from a lack of room, with no look at the error's text. Both can be `TRYAGAIN`, as for an overdue key. They also take a bare `CLUSTERDOWN` for an outage, as nodes of release 7 give it.

JavaScript failed a subscription at its timeout, and made an exception for restored patterns. It cannot tell a restored key from a new one, so the exception became the rule: it emits the error, confirms, and keeps trying.
Leaving the command unanswered, as go-redis and Python can, would hold up the socket's later commands, `QUIT` too.

The Go client needed no change. It subscribes again by itself, and its loop ends with an error after `RetryFor`.

## Results

Each of the seven scripts passed ten times running. In a random check of followers of all packages under 30 kills, pauses and cuts, every copy was right after each of ten rounds. Before, nine rounds of ten had stale keys.

## Costs, and what is left

- A program can no longer take a confirmation to mean that the prefix was read. The reply to a `PING` still does. The script of the known issue on overdue keys now reads the error after the confirmation.
- A new prefix that cannot be read now holds up its connection's other subscriptions, as a standing one always did.
- A limit was at first still a refusal, on a connection that stayed open. That [has changed for stock clients](bugs/full-node-ends-a-restored-subscription.md).

A second model checked the changed tests. Those in Go are stricter, since they also want the close. The script on overdue keys had become weaker: any one message passed it, even with the error behind. It now reads up to a pong, and wants the sound key.
