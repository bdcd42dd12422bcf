# A Python subscriber crashed with hiredis

**Found by** a tester, which was a model, with redis-py 8.2.1 installed as its makers advise.

**How it showed.** Every `get_message` of a blocking client raised `TypeError`, so the thread of `run_in_thread` died.

**Cause.** From redis-py 8, the parser for hiredis answers `can_read` by polling the socket's descriptor. The package's socket has none, and works only when it is read. No test installed hiredis.

**Fix.** On the package's connections that parser answers by reading with a timeout, as the Python parser does. To force the Python parser was the other choice, but would take hiredis's speed from every reply.

**Test.** CI runs `test_channels.py`, and the suite's cases on libraries and subscribers, with hiredis and redis-py 8.2.1.
