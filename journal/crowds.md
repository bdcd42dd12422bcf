# A crowd that reconnects at once

## The problem

After a restart, 18,000 stock clients reconnect to one node. Each allows a second to connect and send four commands, one at a time, and otherwise closes and tries again.
`scripts/crowd` does that. Against a node of one core, **none** was in after 10 s and 192,000 attempts, and the core was full.

A greeting costs about 100 µs, so all of them need under 2 s. But each of its four steps went to the back of one queue of 18,000 sockets. Every client got two or three replies in its second,
and then left. `PING` in place of `INFO` let 11 in, so the cost of a command was not the cause. [TLS handshakes](early-refusal.md#a-crowd-of-tls-clients) had had the same fault, and their own cure.

## The rule

Every new connection now waits in one *lobby*, and the newest gets the next turn. Without TLS a turn lasts until a worker first visits the connection, and there are 64. So the workers' queue
stays short, and a greeting that has begun ends within milliseconds. With TLS a turn is the handshake's computing, as before. A connection that waits has no goroutine, and one that has left costs only its accept and close.

| Option | Why not |
|---|---|
| Stop accepting while greetings are under way | The kernel's queue is oldest first. Its 4,096 places hold 1.6 s of handshakes, so all that came out would be stale. Not built. |
| A shorter queue in the kernel | A dropped SYN costs its client a second, so a crowd would come in waves of that length. Not built. |
| Drop every connection that has hung up | `printf 'SET a 1\r\n' \| nc` hangs up at once, and expects its reply. So only one that has waited 250 ms is dropped. |
| Accept with raw system calls | Go's options and its poller are about a tenth of the profile. It was not needed. |

## Figures

The node has one core, unless the row names more. Each figure is one run: clients that got in, and when.

| | Before | After |
|---|---|---|
| Plain, on a machine with a load average over 100, the clients on three cores | 2,707 in 10 s | All in 4.4 s |
| TLS, the same | 9,674 in 25 s | All in 21.5 s |
| `scripts/figures.sh crowd`, on a quiet machine with 30 cores for the clients | 5,968 in 10 s | **All in 3.4, 3.2 and 3.2 s** |
| `crowd-tls-1` | Not run | 17,660 and 17,657 in 20 s |
| `crowd-tls-2`; `crowd-tls-4` | Not run | All in 14.8 s; **all in 7.2 s** |

**With TLS, one core misses the 15 s.** By the profile, a client that gets in costs about 0.8 ms, half of it the handshake, which alone makes 14 s. Accepting and closing those who give up takes another quarter of the core.
A later profile gave the post-quantum half of the key exchange 13%, and the other half 14%. It stays: a crowd should not be able to weaken others' encryption.
With 8,000 clients and few retries, each still cost 1 ms on a busy host. Beside the handshake's half, the largest parts were the workers at 15%, `INFO` at 7% and the collector at 5%. None of those could make up the quarter that is missing.

**A wrong start.** The first generator began all its attempts at once, and on three cores they used up their second waiting for each other. It now begins one only when those before have had the CPU.
Even so three cores were full with TLS, since a Go client computes two key shares for each attempt.
