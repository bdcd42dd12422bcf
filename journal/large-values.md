# Large values

## Encoding a change

Sending a 64 KB value to four other members costs 256 KB for each change, however small the edit. Clients often send the whole
value back with one field changed, so the owner cannot rely on being told the difference.

A value over 256 bytes is a **base** part and a chain of **splice** parts. At the end of a round the owner compares the value
with the one that the round began with, so one piece of code serves patches, appends, scripts and whole values, and only the
last state of a round travels. Each splice adds to a debt: its size, 24 bytes for holding it, what it cuts from the value, and a charge for the bytes that a
new owner would have to move to apply it. When the debt passes the value's size, or at 2,000 splices, a new base replaces the
chain. So a value's parts never hold more than about twice its size.

The table has the mean size of one encoded change, with its receipt and its share of new bases, over 2,000 edits of a 64 KB JSON
text that is sent whole each time (`go test ./internal/register -run SmallEdits -v`).

| How the difference is found | One field | One field, resized | Five fields | Five fields, resized |
|---|---|---|---|---|
| Trim the common start and end | 81 B | 146 B | 57,990 B | 56,539 B |
| Also compare in place if the length is the same | 81 B | 146 B | 140 B | 54,426 B |
| **Also search for where the texts fall back in step** | 81 B | 146 B | 140 B | 359 B |

Trimming alone would fail the ordinary case of a counter near the start and a timestamp near the end, and also any round that
folds several patches. The search takes 32-byte anchors from the new text at doubling distances, so it needs no index of the
old value and its time follows the size of the edit. It does not find moved blocks; those are sent again.

A round costs time in proportion to the value, not the edit, because the value is copied and compared. On a heavily shared
machine, with a follower's work included, a 64 KB value took 5.6 µs for a patch, 10 to 12 µs for a whole edited value, and 98 to
148 µs for a rewrite with random bytes (`-bench Large`, two runs). The owner keeps an assembled copy of each value that has
splices and has been used; other members keep only the parts.
