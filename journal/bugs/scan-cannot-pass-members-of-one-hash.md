# A scan could not pass members of one hash

**Found by** a tester, which was a model.

**How it showed.** `HSCAN` got "the reply would be too long" at two colliding fields of 600 KB, and `SSCAN` at 40,000 chosen members.

**Cause.** The cursor was the hash, so a page could not end among members of one.

**Fix.** From `upgrade finish` on, such members go in the order of 21 bits of their SHA-256, which the cursor has above the hash. Each is listed once, whatever is deleted meanwhile. A count of members would skip some then, and a wider cursor would be rounded by clients that keep it in a double.

**Test.** `TestAScanListsEachMemberOfOneHashOnce`. The script passes.

**Cost.** Each such page hashes all those members.

## Members that collide in both hashes

Those still got the error if they took over 1 MiB together. Now a page that no reply would hold ends among them, and that cursor has the whole SHA-256, as a number of over 100 digits. All others stay short.

A client that rounds such a cursor, or cuts it to 64 bits, gets `ERR invalid cursor`. For that, a large collection no longer takes a number from 2^53 up for the end.

**Test.** `TestAScanPassesFieldsThatAgreeInBothHashes` failed without the fix.

**What is left.** A client that keeps cursors in 64 bits, as go-redis's `HScan` does, gets an error there: `test/known/bugs/twice-colliding-fields-stop-a-scan.sh`. `NOVALUES`, `HGET` and backups are not affected.

| Rejected, by reasoning | Why |
|---|---|
| Fill all 64 bits with hash | A collision then takes 65,000 tries, in place of 1,500. |
| A salt in the cursor | There is room for few salts, and a collection has room for a collision under each. |
| A count of the members passed, or a short fingerprint of the last | After a delete, a member could be skipped in silence. |
| Refuse the write that makes such a group | Each write to a crowd would hash all of it, and stored groups would stay. |

A secret hash would do, but is a new stored order.
