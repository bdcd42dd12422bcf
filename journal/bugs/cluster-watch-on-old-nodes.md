# redis-py's cluster clients could not WATCH on nodes of 80ced39

**Found by** a tester, which was a model. A running client still could not after the upgrade.

**Cause.** Those nodes list `WATCH` without keys in `COMMAND`. redis-py reads that list once, and routes by it. Only the nodes had been mended.

**Fix.** The package tells redis-py the keys of `WATCH` itself. **Test.** `test_a_cluster_client_watches_though_nodes_list_no_keys_for_it`.
