# A test wrote to a connection that it wanted closed

Row 1. Found by running CI again and again.

**How it showed.** `TestTheBufferOfALongTLSRecordCounts` failed with a broken pipe in 64 of 200 runs on one core.

**Cause.** The test sends a long command so that the node closes the connection. TLS cuts it into several records, and the node may close after the first, while the test still writes.

**Fix.** The test allows that one write to fail. It still demands that this connection is closed, that the other is served, and that all memory comes back. The system did not change.
