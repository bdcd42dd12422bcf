# A test wrote to a connection that it wanted closed

Row 1. Found by running CI again and again.

**How it showed.** `TestTheBufferOfALongTLSRecordCounts` failed with a broken pipe in 64 of 200 runs on one core.

**Cause.** The test sends a long command so that the node closes the connection. TLS cuts it into several records, and the node may close after the first, while the test still writes.

**Fix.** The test allows that one write to fail. It still demands that this connection is closed, that the other is served, and that all memory comes back. The system did not change.

**It came back.** [Counting TLS's buffers](tls-strangers-pass-max-memory.md) where they are filled made it fail about once in ten runs on one core. A tester and a hunt for flaky tests both saw that.
The buffer was now counted after the reply had left, so the test could set its limit too early; it is counted before that again. And Go's client starts with short records, which need no long buffer
if they are read one by one; the test's client now sends long ones. It then passed 500 runs on one core, and 500 on two.
