# With versions above the clock's line, a later import could still lower tokens

Found by a tester (a model) in [the last mend](high-version-makes-newer-backup-lower-tokens.md) of [the second restore](second-restore-repeats-tokens.md).

**How it showed.** It took a writer who had restored a version above the line, such as Unix microseconds. Import A, export B, import B and import A again: tokens fell by 2.4e12. They fell too if the line passed that version between two exports.

**Cause.** A file above the line got a lead, which the next import could not know of. Three mends had each looked for a better formula, and there is none. A floor must be above its own file's versions,
and above every earlier floor of any other file. So it would have to be above the highest version that any file can hold.

**Fix.** One rule: unasked, an import sets the floor on the line and nowhere else. The lead and the file's date are deleted. A file that is ahead of the line is refused before anything is written, unless `--after` says
how high the last import went. An import that ends ahead of the line prints that number.

| Not taken | Why |
|---|---|
| Start the line above all that a writer may set, at 1.5 × 2^52 | Right with no operator. But every import would need an admin's rights, and versions would stop being exact in JSON and Lua in 17 years. |
| Let only admins restore above the line | It breaks the same programs, and does nothing for a cluster without users. A writer's import would fail at a node with a slow clock. |
| Refuse `REG.RESTORE` above the line | It breaks programs that follow the manual, and clusters and files that have such versions would need the refusal at import anyway. |

**Tests.** `TestVersionsAheadOfTheClockLowerNoToken` fails without the fix. `TestALaterImportSetsAHigherFloor` was a table of pairs, each of which had been added after a tester found it; it now imports random files in random orders.
Of the tester's script, the first case passes, and the second stops at the refusal. With `--after` as the refusal asks, its tokens rise.

**Cost.** A restore of such a file needs one number from the operator, and so does any import into a cluster whose clock is before 2027.

**What no import can know** is a version that a writer restored above the line after the export. It is lost with the cluster, like any other write since. `--after` takes the highest token that was seen.
