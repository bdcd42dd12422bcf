# A cancelled call leaves no id to resolve

**Found by** a tester, which was a model, by reading. **Not changed:** it is a stated limit of the packages, and no answer is wrong.

**Tried.** In asyncio, 197 of 300 `INCR`s were cut short by `asyncio.timeout`. All 197 ran, and none gave an id. Under the caller's own `ONCE`, as the manual advises, 227 of 227 were resolved rightly.

By reading, the other clients have no such call. ioredis cannot cancel, node-redis drops only what it has not written, go-redis reads on until its deadline and then gets `UNKNOWN`, and the Go client gives the id.

**Why the id is not put on the exception.** A task can be cancelled at any `await`: also in redis-py's return of the connection, after the reply, or in the caller's own code. An id on most cancellations would teach callers that one without it did not run.
`unknown_id` said that after any other error the outcome is known, which invited just that. It now names the exception.
