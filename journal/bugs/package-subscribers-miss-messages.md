# Subscribers of Python and JavaScript missed messages in silence

**Found by** a tester, which was a model. The third way was found while mending the others.

| How it showed | Cause | Fix |
|---|---|---|
| Blocking redis-py subscribed to the channel of its answer, asked for work, and then listened. The answer was lost, five times in five | The package's socket did its work in `recv`, and redis-py reads no reply to `SUBSCRIBE` | A subscriber's command runs as it is written, until a node has it or the timeout is over. Its replies wait for the first read |
| JavaScript confirmed a subscription after an outage's error. The messages before a node had it never came | The channel had no number, so its first `START` passed for the beginning | Such a subscription is noted without a number, so that any `START` counts as a gap. A key's state does not |
| A subscriber whose node had failed unsubscribed, and got its confirmation without the last messages | Without a node the package confirmed by itself | For a channel it first resumes at another node. If none serves within the timeout, the caller is told of missed messages |

In Python one thread may subscribe while another listens. The sender then leaves the command to the listener, and returns at once. To wait for that would be wrong: redis-py registers a handler only after the send, and the listener could drop the first message meanwhile.

JavaScript cannot just hold its confirmation back as Python does. A library's later commands wait behind it, and one that gets an error forgets the subscription.

**Cost.** A blocking `subscribe` takes a round trip, and the first a dial too. In an outage it takes the timeout, as does leaving a channel.
Every blocking call now takes a lock and looks for a subscription. In three runs each on a shared machine, a `GET` took 176 to 207 µs of CPU before, and 183 to 204 after.
JavaScript's error also comes if nothing was published meanwhile, which it cannot know.

**Test.** `test_channels.py`, and the last two tests of `outages.test.js`.
`test_a_subscriber_goes_on_after_an_alarm` had its first alarm land in the read that sent the subscription. It was changed to land in `subscribe`, which was then called again.

**Later** a tester broke this in four ways, and the sender now waits after all: [an alarm lost messages](alarm-in-subscribe-loses-messages.md), which that change of the test had hidden; [the listener starved](subscriptions-starve-the-listener.md); [a subscription beside it was late](subscribe-beside-a-listener-is-late.md); and [a promised channel was left in silence](promised-channel-is-left-in-silence.md).
