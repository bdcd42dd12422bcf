# A subscriber of over 1,023 keys was dead after a reconnection

**Found by** a tester, which was a model (row 32 of the known bugs).

**How it showed.** After an outage, all four JavaScript clients showed the old price for good. In go-redis one time-out of `ReceiveMessage` was enough.

**Cause.** The libraries subscribe anew with all keys in one command. The packages cut their own resubscriptions into parts, but passed the caller's on whole, and a node takes 1,024 words.

**Fix.** One function sends every `SUBSCRIBE` and `UNSUBSCRIBE`, in parts. If a later part is refused, the link is dropped, which undoes the earlier ones. Messages of keys that the caller does not hold are never passed on.

**Test.** The suite's `many-keys`, which failed in Python too. The Go client sends a command for each key.
