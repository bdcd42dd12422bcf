# Half a TLS record passed for the end of a pipeline

Found by the tester (a model) of [the fix for cut pipelines](sigterm-cuts-a-long-pipeline.md), with `sigterm-cuts-a-tls-pipeline`.

**How it showed.** Over 0.5 Mbit/s a record of 16 KiB takes more than 200 ms. A stopping node took that time for silence, closed the connection, and go-redis repeated its pipeline.

**Cause.** Bytes that crypto/tls holds were neither in the session's input nor in the kernel.

**Fix.** The poller follows the records' bounds, and half a record counts as pending input. To count raw bytes against the silence was simpler, but a lost packet in mid-record would still have passed for the end.

**Test.** `TestHalfATLSRecordIsNoEndOfAPipeline` fails without it. The script then had no write run twice. It costs five bytes of parsing for each record.
