# With `single_connection_client`, an interrupted call leaves its reply for the next

**Found by** a tester, which was a model, from a lead in [the fix for pools](interrupted-call-shifts-replies.md). **Open; no fix has been built.** It is a wrong answer, and stock redis-py has it too.

**How it shows.** Blocking redis-py, with alarms whose handler raises: 8 wrong replies after 2,377 alarms, and none with a pool.

**Cause.** Unread replies are noticed when the pool hands a connection out, which such a client does only once.

**Left to try.** Look before each command, in `_send_command_parse_response`. The connection's own `send_command` will not do, since a greeting sends several before it reads. `Redis.client()` makes such a client too.

**Test.** `test/known/bugs/single-connection-shifts-replies.sh`.
