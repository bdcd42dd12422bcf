# The PHP example took a failed redial for a node's answer

**Found by** a tester, which was a model.

**How it shows.** After a kill it throws `ErrorReply("Connection refused")`. A second tester got that for a write that had run.

**Cause.** It took any `getLastError` for a reply, even that of an element in a list.

**Fix.** A thrown error is a reply only if it starts with a code, and a noted one only if the call returned false.

**Tests.** `test/clients/php/once_test.php` failed before. This script and `php-example-refuses-a-write-that-ran` pass.
