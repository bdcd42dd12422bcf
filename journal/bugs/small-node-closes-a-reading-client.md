# A full node closed a client that was reading large replies

[Seen](../check-api.md) by a tester, which was a model. **Not reproduced, so it has no test.**

Nodes of 128 MiB were filled until `OOM`. A client then pipelined 50 small reads and 60 of 1 MB, and read the replies as they came.
That ran 10 times on one node, 12 times on three, and 10 times on one that was not full. From 14 to 29% of the reads got `TRYAGAIN`, but no connection was closed.

A client that writes a long pipeline *before* it reads did hang, which [is mended](long-pipeline-hangs-its-writer.md).
