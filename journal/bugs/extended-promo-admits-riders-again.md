# An extended promo admitted its riders again

**Found by** two testers, which were models.

**How it showed.** A promo of the first recipe got more time with `EXPIRE`. Once its first end had passed, each earlier rider was admitted again.

**Cause.** A rider's mark was a `COPY` of the supply, with the expiry of that moment.

**Fix.** Marks have no expiry, and `Promo.Delete` removes them. The script takes the expiry from an older mark that it meets, and `Promo.Extend` from all of them before it moves the end.
`Redeem` still heeds the marks that release 6's recipe left outside the prefix, but no longer writes them. The test of callers with that recipe beside new ones went with that.

| Also thought of | Why not |
|---|---|
| One hash for the supply and the riders | It holds only so many riders, and a `SET` that refills it would drop them all. |
| Marks that are bound to a lease | The promo would be opened and extended by other commands, and a running one could not change over. |
| Marks that outlast the promo by some time | A longer extension brings the bug back. |

Each also forgets the riders of a promo that lapses and is opened again.

**Cost.** An ended promo takes memory until it is deleted, as that of the second recipe does. Since the script has changed, an id that ran with the old one gets `IDREUSED`; a new call then gets `already admitted`.

**Test.** The case `promo's riders` of `TestRecipes` fails with marks that are copies.

**Running promos.** A bare `EXPIRE` still readmitted riders of the old recipe, unless `Extend` had been called. `Open`, which a program calls as it starts, now takes the expiry from their marks too.
A program that has only the script needs the changelog's step, as `old-promo-readmits-without-persist.sh` shows.

**Why no fix can spare it that.** Take two promos of release 7's recipe. One has admitted Ann, and the other Bo. Both are extended by a bare `EXPIRE`, and their first end passes. Each mark then ends as its writer has asked, with nothing called.
The two clusters now show the same keys, values and expiries, yet Ann must be refused in one and admitted in the other. So whatever mends this must act before that end, on every rider's key. The supply is never passed either way.

| Who could act before it | Why not |
|---|---|
| The new script | It cannot list keys, and need not be called in that time. |
| The nodes, by letting a `COPY` follow its source's expiry | `COPY` would no longer mean what it does in Redis, and the copies that exist do not name their source. |
| The program, or its operator | That is `Open`, `Extend` or the changelog's step. |

One way is left: a new opening leaves a sign, and the script refuses all new riders of a promo without it. That stops every running promo when its program is deployed, though it may never be extended.
And it reaches only those who copy the script and skip the step, which stand in one entry of the changelog. `Promo` does refuse so where it cannot see the old marks at all.

A second model checked the tests that were removed. They were of callers with release 6's recipe and of an id across the change of script, which are given up above, and of a copy that no longer exists.
