# A write of the largest size was "malformed" except at its owner

Row 56 of the list of known bugs, found by a tester, which was a model.

**How it showed.** A transaction within 17 bytes of the limit ran at its owner, and got `ERR malformed operation` through other nodes.

**Cause.** A node lends a forwarded write an id of 17 bytes, and the owner counted that toward the limit.

**Fix.** The owner's limit is on the operation without its id.

**Test.** `TestTheLargestOperationHasRoomForAnID`. **Cost.** None.
