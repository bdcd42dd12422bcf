# Refusing early, crowds of handshakes, and a clean stop

Three cases in which a node worked for clients that had gone. Each figure is one run of five nodes on a shared 32-CPU virtual machine.

## Overload

`regrid bench --overload 2,5` finds the peak with a closed loop, and then offers multiples of it from pipelined clients that repeat a command
after 100 ms. The figures are answers in time, as a share of the peak.

| | Twice the peak | Five times |
|---|--:|--:|
| cc079a9: shed what has been held for 50 ms, at most 8 for each one served. Spread writes, three cores, 3 s | 7% | |
| The window alone, holding the rest back (`X_HOLD` in 1a8bad2). The same, on two cores a node | 7% | 0% |
| **The window, and refuse the rest at once.** The same | 73% | 46% |
| **The same**, on three cores for 6 s, with the generator's lanes mended | 87% | 66% |
| **The same**, scripts on one register | 106% | 95% |

The old shedding gained nothing, because a node reads only 64 KiB ahead. The queue stood in the kernel, where nothing dates it, and all that
came out of it was stale. Refusing at once empties the kernel's buffers. A run of refusals is now a count on the call before it, is not
parsed, and has a short text. In every run of the last two rows, only the first second after the load was not normal.

The target of 90% is missed for spread writes. At five times the peak the generator is itself full (32 ms of lag) on CPUs that share cores
with the nodes, and refusals are seven times the answers. The first 0.2 to 0.3 s are also lost, before the node is sure that it is no failover.

Only regrid's own commands are refused early. From one connection a bulk load looks just like a flood, and a stock client would fail it
rather than try again. The rule for who waits is now one: the window is full, and the connection has an even share of it.

**A wrong guess.** Answers fell from 579,000 to 332,000 a second during an overload, and we suspected the window. The profile showed the
engine walking ever more receipts. The generator gave up the lane of every write that timed out, even one that had only been refused, and
each such lane leaves a receipt. The Go client reuses those lanes, and now the generator does too.

**It still collapsed.** The final measurements, on a quiet machine, got 2% and 3% of the peak at five times. The runs above had probably been saved by a generator that
was too slow. Before refusing starts, a queue builds in the kernel, and clients then repeat all that is in it. The node ran whatever fitted its window, which was
the *oldest* commands, and that took the time that it needed to empty the queue. So all its answers came too late, for as long as the load lasted.

Now a node that is refusing also refuses each command of a read that left more in the kernel. It catches up first, and runs the newest. Three nodes on crowded CPUs,
one run of 3 s each, with the generator up to a second behind:

| Share of the peak, at twice; five times | Before | After |
|---|--:|--:|
| Scripts, two cores a node | 84%; 11% | 71%; 43% |
| Spread writes, one core a node | 20%; 9% | 51%; 40% |

It probably has a price for patient clients. With 16,384 callers on nodes of one core, fa66911 made 541,000, 558,000 and 744,000 writes a second, in turn with 607,000,
656,000 and 764,000 at 0d89f1e, and its longest waits were about twice as long. Other commits lie between the two, so this one was not timed alone.

**Not built.** Unpipelined clients queue for a worker, and refusing one costs the same two system calls as serving it. Counting that wait
toward the deadline would turn slow answers into refusals and gain no capacity. Serving the newest first would help impatient clients, and
starve patient ones. Only a command whose client has closed its connection after a wait is dropped there. The dating of held input
(`front/arrivals.go`) stays as it was: the kernel can say how much it holds, but by that age a long bulk load would be refused.

The front's quotas and the inbox's two bounds became parts of one limit in bytes, which the memory budget sets.

## Stale ids

With patient clients the pipelined rush still collapsed. Offered 1.5 million a second on three cores a node, the cluster answered 430,000 to 630,000, and for every ten answers it sent up to seven `NOTAPPLIED`. A refused write
kept its id through its pause, the hot register's fence passed that id, and so the retry that finally got in was a whole operation spent on a refusal. Each waiting write also held a lane, and the generator fell 0.7 s behind.

A write that has only been refused has not run, so the Go client and the generator now send it under a new id. The same load then had no `NOTAPPLIED`, and was carried in full from its third second. That run also had
a quicker [trigger for shards](spreading.md#the-trigger), and a quieter machine, so the gain was not measured alone. The packages for other languages keep the id.

## Where overload stands

`scripts/figures.sh overload-spread overload-script`, one run each, as a share of the closed loop's peak. No answer was wrong, and only the first second after the load was not normal.

| | Peak | Twice | Five times |
|---|--:|--:|--:|
| Spread writes, one core a node, 5 s, no steal | 385,000 | 125% | 131% |
| The same for 3 s, with up to 3.5% of steal | 336,000 | 114% | 96% |
| Scripts on one register, two cores, 5 s, no steal | 259,000 | 95% | **80%** |
| The same for 3 s | 238,000 | 91% | **61%** |
| The same for 4 s on another machine, two runs | 244,000; 432,000 | | 94%; **66%**, and two seconds to recover |

The peak of spread writes is understated, since some of its own callers already time out. **Scripts at five times miss the 90%.** In the run of 5 s, the first second had 49% and the others 80 to 94%. The node holds commands back for 150 ms before it
refuses any, in case the cause is a failover. Meanwhile its clients begin to repeat them, and it must then read all of that. Later it receives and refuses about two million scripts a second, on the same two cores that the peak had to itself.
Parsing and refusing are under a tenth of its profile, so there is little to gain there. Refusing sooner when the backlog is already hopeless would save about 0.1 s, for one more threshold. It was not built.

## A crowd of TLS clients

8,000 clients reconnect to one core, with a timeout of 1 s. At cc079a9 all handshakes shared the CPU, each outlasted its client, and under
600 were in after 20 s. Now a handshake waits for a turn once its hello has come, and a client that leaves meanwhile costs only its accept.
The newest goes first, since the oldest would leave just after its turn began. All were in after 5.6 and 5.1 s, against 4.6 and 4.4 s for
patient clients. A turn ends when the handshake would wait for its client, so slow ones cannot hold the turns.

## A clean stop

go-redis writes a whole pipeline before it reads, and sends all of it again if the connection ends. A stop took no more input after half a
second, so writes in a long pipeline ran twice. RESP does not mark the end of a pipeline. Closing whenever no reply is owed can hit a gap
between two of the client's writes, and waiting for silence never ends with a client that sends pipelines back to back. So the node keeps the
last reply: a client that is then silent for 200 ms has sent all. A connection that many callers share is never silent, so after half a second
it is enough that all its input has run. Pipelines of 1 to 500,000 increments went through six restarts, with none too many in 29 million.
