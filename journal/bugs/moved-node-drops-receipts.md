# A restart at a new address dropped fresh receipts

Row 21 of the list of known bugs, found by a tester, which was a model.

**How it showed.** One replica, a slow `fsync`, and a restart with another peer address. 85 to 196 of 200 repeats, seconds old, got `IDEXPIRED`.

**Cause.** The core was loaded with a retry window of zero, and got the real one from the agent, after that had synced the new address. A slot of one member served meanwhile, and its first write dropped every receipt.

**Fix.** The core is loaded with the stored map's window. A node with no map gets the longest window there is, so that no order of start-up can drop a receipt.

**Test.** `TestALoadedCoreHasARetryWindow`. **Cost.** None.
