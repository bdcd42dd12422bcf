# Keys that a script does not declare

## The problem

asynq could enqueue and never dequeue, and Symfony's Semaphore needed a wrapper around its connection. Their scripts build names such as `KEYS[1] .. ':weight'`, with the hash tag of
a declared key. Four things rested on knowing an operation's keys before it ran: the user's rights, the group of open registers, the checks before a run, and a connection's order.

## Finding the keys

| Option | Verdict |
|---|---|
| The owner names the missing key, and the front checks it and sends the script again with it | Not built. A dequeue names another key after each pop, so under contention each try finds a new one. |
| The owner starts the script again for each new key | Not built. That is quadratic, and asynq moves 100 tasks a call. |
| **The key joins the group while the script runs** | A group's members already took their checkpoints at first use, so this needed little. A key that is not ready leaves the operation [unfinished](long-scripts.md). |

One trap: a group's keys follow their leases as they are gathered, outside any checkpoint. A found key must not, since the script may have ended that lease and may yet be undone.

## Rights

The owner knows no users. The front could have required the right to a whole prefix, up to the closing brace. But Redisson builds `{name}:...` from a key `name`, and a rule may have a pattern in its middle.
So the operation carries the user's patterns, 3 bytes for `~*`, and each command needs what it would need alone. They are no part of the command's meaning, so a retry may have other rights.

That opened a leak which I nearly missed. Another user gets a receipt's reply if it may read the *named* keys. Once a script has found keys, the receipt now stands for the patterns too.

## Order

`EVAL` that writes `K`, and then `GET K`, in one pipeline: a busy owner puts the script off and lets the read pass. No fault is needed.

| Option | Verdict |
|---|---|
| Every script is ordered against its whole tag, at the owner and in resends | Not built. An owner knows no connections, so a flood of scripts would hold up the lease renewals of its tag. In a failover, scripts that stay within `KEYS` would be refused where they are now sent again. |
| The front holds commands back around every script | Not built. A pipeline of scripts on `{app}:1`, `{app}:2`, ... would take a round trip each. |
| The front learns from a first run which scripts stray | Not built. A dequeue strays only once the queue has something, and commands behind it have then left. That is an error with no fault. |
| **The front reads the script's words once** | A script whose keys are all plainly `KEYS[...]`, or locals that were given those, goes exactly as before. Any other *roams*, and is in flight only beside commands that name one of its keys. |

The reading is a guess that is safe both ways. A false alarm costs a pipeline round trips. A miss gets the old error, since only a script that roams carries rights.

The simulator has no front. At first its checker demanded order on every key that a script used, and 10 of 415 seeds failed. It now demands it on declared keys, and 800 pass. `front/roaming_test.go` has the rest.
Those seeds were blind to a found key that is left out of its bundle: 300 passed with that mistake. With tears, 2 of 12 fail, so such runs are now a test.

### In the clients

A client that sends a refused script again, after a later write of the undeclared key has run, breaks the order too. To order all scripts by tag would cost pipelines on one tag their batching.
To do so only in retries would turn failovers into errors, since a read that a later script may have passed cannot be asked again. And a client cannot read Lua.
So it asks `COMMAND ROAMS`, once for a script, and only if a pipeline has commands that the script could cross.

## What is left

Found keys do not count toward a user's rate.
