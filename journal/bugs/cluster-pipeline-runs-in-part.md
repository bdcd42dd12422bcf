# A blocking cluster pipeline ran in part, and raised an error with no id

**Found by** a tester, which was a model, three times, while another thread closed the pools every 5 ms. A later one saw none in 7,500.
With `sys.setswitchinterval(1e-5)` and four callers it showed at once: in 25 s, 129 of 22,326 writes ran though their pipeline raised `AttributeError`, `ValueError` or `RedisClusterException`.

**Two causes.**

- redis-py's `disconnect` takes many steps. The package let one begin while no reply was owed. If that thread then stalled, the caller connected anew and sent, and the rest of the steps tore down the new socket.
- When a pipeline's send fails, redis-py runs its commands one by one. A connection error there has it read the slots again. If that fails too it raises `RedisClusterException`, which is no `RedisError`, so the results so far are lost. This needs no second thread.

**Fix.** A `disconnect` holds a lock, which connecting and sending wait for. One that comes during those is put off until they end. Within a pipeline, that exception becomes the command's `ConnectionError`.
The same run then gave 15,168 writes and no error.

**A wrong turn.** At first a `disconnect` during a connect only marked the channel. The greeting's last read then closed it, and redis-py sent on no socket: 248 such writes in 25 s.
Holding the lock through a connect was rejected, since closing a pool would wait out an outage.

**Tests.** `test_another_threads_disconnect_does_not_reach_a_later_call` and `test_a_cluster_pipeline_that_runs_in_part_gives_each_result` failed before.
