# Ending a bar beside the serving

A failed read bars the writes of its keys that were sent before their sender could know. The agent must find where those end.
[The first design](bugs/agent-deletes-unread-keys.md) held back all replies until it had. Testers, which were models, found four faults in it:

- It took 100 ms on a connection that never pauses, for each batch with a refusal. One refusal in 1,000 reads cut 20,000 a second to under 8,000. After an outage each 100 ms of overdue commands took over 100 ms to refuse, so the connection never recovered.
- It watched the first bytes of a batch's replies, and the refusal could lie megabytes behind those.
- It took a failure of `sock_diag` for "all has been read".
- Each look parsed all the commands that waited.

Now that every error but a few bars its keys, the first would have hit far more programs.

## Options

These were reasoned through, and only the last was built.

| Option | |
|---|---|
| Keep the hold, and drop its 5 and 100 ms | Exact for a library of one thread. One that reads on a thread of its own would lose a key whenever its caller pauses for a round trip between the read and the delete. |
| Never hold: send the error, and watch the kernel | A caller that awaits the error and then writes looks the same as one that wrote a microsecond before reading. So the plainest program would get `TRYAGAIN` after each error of a script. |
| Ask the kernel only when a barred write comes | The same, and for a write that comes a minute later too. |
| **Hold the last bytes if nothing else waits, and else watch** | Chosen. |

## The design

`lookout` in internal/agent does both. The bars belong to the session, outlive its logins, and have a lock, so that another goroutine can end them.

**If no command waits**, the last five bytes of the last reply are held. Once the library has read all before them, which includes the start of every refusal, it gets 5 ms and two single bytes, as before. A command that comes ends the hold at once. So only a reply on an otherwise idle connection is late, and a caller that awaits is never refused.
The first version held three, so that only the LF was left as the bar ended. A tester, which was a model, showed that node-redis and ioredis give an error to their caller at its CR, and that the caller's next write was refused. `TestABarHasEndedBeforeALibraryCanTakeTheLastReplyForWhole` guards that.

**Otherwise** the replies leave, and a goroutine waits until the kernel says that they are read. It then ends the bar at a pause of 5 ms, or after 100 ms.
Node.js keeps back what a full socket does not take. A library whose socket was full has sent 4 KiB at once, so after such a read the goroutine first waits for two more of its reads, with nothing as large between.

A connection has at most two bars without an end: one whose end is being sought, and one for the failures since. With only one, steady refusals would keep the oldest key barred for good.

**If the kernel cannot tell**, the bar stays. A pooled connection could then never write that key again, so one whose bar stops a write after 10 s is closed once it owes nothing. Its library reads the refusal before it reads the end.

**`NOSCRIPT`.** A library answers it with `EVAL` at once, which on a busy connection now comes within the bar. That passes if it has the digest and the arguments of a call that got `NOSCRIPT`, once for each. Letting any call of the script pass would run a blind delete behind a refused peek.

## What it costs

- On a shared connection, unlike writes of a key get `TRYAGAIN` for up to about 100 ms after the library has read its error. While commands keep coming 4 KiB at a time, that lasts until the connection closes.
- Off Linux, and behind a redirected port, they do so until the connection closes.
- An error on an idle connection still takes 5 ms more.

| Script | Before, by its tester | After, one run |
|---|---|---|
| `refused-reads-jam-a-shared-connection` | 6,000 to 8,000 replies a second; a wait of 12 s | 20,000; 0.00 s |
| `busy-agent-connection-never-recovers` | Only errors, 90 s after the outage | None in the looks at 20, 30 and 40 s |
| `agent-without-sock-diag-deletes-unread` | 9 of 10 lists lost | 0 |

Behind a proxy on the same machine, the kernel tells what the proxy has read. The agent cannot see that there is one.
The check that a Unix socket's `SIOCOUTQ` counts at all is meant for sandboxes' kernels, and was never run under one.
