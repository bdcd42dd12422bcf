# A test expected a scan of all slots to end in one call

`TestAGoBatchKeepsTheOrderOfSpelledCommands` failed once: its `SCAN` gave the right key, with a cursor that was not 0. A call ends when its time is up, so by reading, the test depended on the machine's speed.
Its key now has a hash tag, which keeps the scan to one slot, and a call always takes its first page. It still expects the key and the cursor 0.
