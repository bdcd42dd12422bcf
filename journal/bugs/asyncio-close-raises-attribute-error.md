# `aclose` under way gives `AttributeError`

**Found by** a tester, which was a model (a lead, with no script).

It was said to hit writes that had run. I closed each of four asyncio clients 150 times under twelve tasks. The error came often, but always from a close during a connection's handshake, before the write was sent: every counter
equalled its successes. So I changed nothing.

The same tester saw `ValueError` for a script's status line of 100 KB, which comes from the stream reader's limit on a line, after the write has run. The limit is lifted (`test_an_asyncio_client_takes_a_long_line`).

A cancelled task still leaves no id (row 62). There is no error to carry one, and the manual says to keep one's own.
