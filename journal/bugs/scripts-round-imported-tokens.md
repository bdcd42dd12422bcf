# Scripts rounded the tokens that an import gives from October 2027

**Found by** a model that tried the product as a user, from the manual's formula.

**Cause.** Versions after an import follow [a line](second-restore-repeats-tokens.md) that passes 10^14 on 10 October 2027. Lua 5.1 writes 14 digits, and so did regrid's.
A script that stored a token by `tostring`, `..` or `cjson.encode` then gave ten tokens in a row one value, and fenced nobody out.

**Fix.** A whole number below 2^53 is written in full, in the one function that all of those use. No import goes beyond 1.75 × 2^52, which the line reaches in 2083.
The line is unchanged, so tokens still rise across the backups and imports of every release.

| Not taken | Why |
|---|---|
| A slower line, which stays under 10^14 for 50 years | It would rise by 63,000 a second, which one hot register outruns, so tokens would repeat. The margin of 2^32 would take 19 hours. |
| A line that bends before October | Release 7 goes on with the old one. A cluster that it restores in 2028 has 15 digits, and so must every successor. |

**Cost.** `tostring(1e15)` differs from Redis's. Another system's Lua still rounds, so the manual says to give it text.

**Test.** Two rows of the script engine's table of results failed before, and a third holds the numbers that keep Lua's form.

A second model checked the comparisons with Valkey. They had lost 1e14 and 1e15 also where nothing was to change: in `string.format`, arguments and replies. One script compares those again.
