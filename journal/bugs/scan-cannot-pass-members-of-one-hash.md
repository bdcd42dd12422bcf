# A scan could not pass members of one hash

**Found by** a tester, which was a model.

**How it showed.** `HSCAN` got "the reply would be too long" at two colliding fields of 600 KB, and `SSCAN` at 40,000 chosen members.

**Cause.** The cursor was the hash, so a page could not end among members of one.

**Fix.** From `upgrade finish` on, such members go in the order of 21 bits of their SHA-256, which the cursor has above the hash. Each is listed once, whatever is deleted meanwhile. A count of members would skip some then, and a wider cursor would be rounded by clients that keep it in a double.

**Test.** `TestAScanListsEachMemberOfOneHashOnce`. The script passes.

**Cost.** Each such page hashes all those members.

**What is left.** Members that are chosen to collide in both hashes, and take over 1 MiB together, still get the error. Any cursor of a fixed size has such cases unless its hash has a secret, which would be a new stored order. `NOVALUES`, `HGET` and backups are not affected.
