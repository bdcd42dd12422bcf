# A manual that a newcomer can learn from

## The problem

A model's review of ed15fc2 found the manual exact, but written for someone who knew the system. A limit on its words had made it so: facts stayed, and their reasons and examples went.
One cell answered "how many old disks are survived?" with "1, less those". The section on ids showed no retry. There was no tutorial, diagram or glossary.

## What was chosen

| Page | Words before | After | Where the rest went |
|---|--:|--:|---|
| README | 859 | 545 | docs/limits.md |
| Changelog | 6,958 | 1,735 | Steps for releases 3 to 5: docs/older-releases.md. Costs of release 5: [cost-of-fixes.md](cost-of-fixes.md). Older lists of changes are at 54e25663. |

The guarantees lost their rare cases to docs/clocks.md and docs/old-disks.md, which each gained a worked example.

Words with several meanings kept the one that users meet first, but for "grant", which the protocol's pseudocode needs and leases can do without:

| Word | Now means | Its other meanings became |
|---|---|---|
| run | One execution of a test | A process's *lifetime*; the merged writes of one connection lost their name |
| line | A line of text | The *waiting line* |
| lease | A client's lease | The store's *write deadline* |
| grant | A member's record of trust | A lease is *acquired* |
| lane | A series of ids | A link's *bulk channel* |
| in doubt | A disk | A write's *unknown outcome* |
| mark | A reading of an owner's clock | A slot's *settlement* |

The code and clients/SPEC.md keep the old names, and the manual gives them where they differ. Renaming the store's would have touched code that is best left alone.

## A second reading

Another model then read the manual as a newcomer, and compared it with the source's constants, each command's help and about 90 commands on `regrid dev`. Nearly every number held. What was wrong was mostly left out, or left behind:

| The manual said | In fact |
|---|---|
| A cluster client's sum is right even with an old list of nodes, and a cluster port gives nothing | An ioredis [can get an empty scan](bugs/cluster-clients-find-no-keys.md#what-no-fix-can-mend), and that port can give an error. The guarantees and the limits named neither. |
| Some sixty planted mistakes; a data file of version 5 | Over 200; format 6 |
| `SLOWLOG` is for admins; a team restores its keys with `--prefix` | A reader may use it too; a team's own user gets `NOPERM` |
| Use "nothing" in place of `WAIT` | That read as if it were harmless. It gets an error. |

Five more words had several meanings. The worst was "restarted": in the glossary such a node keeps its vote, and in the safety argument it had lost it.

| Word | Now means | Its other meanings became |
|---|---|---|
| restarted | The process started again | A *lapsed* member |
| window | The retry window, or a recipe's sliding one | The *kept commits*; admission's lost its name |
| floor | Nothing by itself | The *version floor*; the *ballot floor* |
| term | A member's time in the recipe's roster | An expiry's *countdown* |
| cut | Only in "power cut" and "cut off" | An *export view* |

Most dense passages were right, but gave a rule without the problem that it solves. They now start with a case that has numbers.

## Testing the pages

**The tutorial is its own test.** `test/e2e/tutorial_test.go` types each command of a page's `console` blocks into one shell, and compares the output. It changes only ports, paths and process ids.
A separate script would have been simpler, but could pass while the page was wrong. Nothing on the page depends on pace, but for the retry window: one lease lasts ten minutes, and the other is awaited with `REG.WAIT`. With 6 s between the lease's commands, the tokens were the same.

The test caught the page at once. Its output of `regrid status` had been copied from a real cluster, but within a moment of the kill, while 379 slots had no owner. Status then says "keep its disk", and a reader would have seen "an empty disk will do".

**Quoted errors are matched against the source's string literals** (`test/docs/errors_test.go`). Provoking each on a cluster would prove more, but needs full disks, wrong clocks and old releases, which other tests already set up.
So this test finds a text that was reworded or removed. It does not find a wrong remedy, or a new error that the page lacks.

Diagrams are text, since the manual is also read in a terminal, from a release archive.

## A wrong guess

The first draft said that a lane's id in seconds or milliseconds gets `IDEXPIRED`. On a fresh cluster it runs, and its retry counts once: only a horizon refuses old ids, and a new slot has none. So that mistake shows only later, and the page says so.

# A page for each task

## The problem

A model's review of 8cf0c54d counted 55,800 words, and quoted sentences that no newcomer could follow. By 7f8bf1be there were 60,238. Known issues were two thirds of the README, and one page of 5,113 words had every task of an operator.
The cause was that each fix added its rare case to the paragraph of the common one, and each limit was told up to four times: in the README, the guarantees, the limits and the task.

## The result

The aim was half the words. **That was missed:** the two groups of pages kept 62% and 63%. Words are by `wc -w`, which also counts a table's bars.

| Pages | Before | After | Commit |
|---|--:|--:|---|
| README | 1,724 | 429, and 1,273 moved to the known issues and the manual's index | 2839094a |
| Operations and old disks | 5,657 | 2,218 in five tasks, and 1,540 in the reference | 4744584b |
| Troubleshooting | 1,991 | 996 | |
| Kubernetes | 869 | 513 | |
| Guarantees | 1,656 | 1,212 | 7189f2f9 |
| Security | 1,552 | 1,035 | |
| Teams | 1,206 | 674 | |
| Clocks | 1,165 | 757 | |
| Concepts | 941 | 551 | |
| Retries | 704 | 438 | |
| Limits | 700 | 341 | |
| Glossary | 1,401 | 559 | |
| The README and all of docs/ | 60,238 | 53,484 | |

Terms were counted as the glossary's entries, and the words in italics on these pages. They fell from 93 to 47, of which the glossary has 39, down from 90. That overstates the gain for the whole manual: pages that were not rewritten still use some of the dropped words, such as *trusted* and *bulk channel*, and define them in place.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Reach half by dropping limits, or keep them and miss | Keep them | What is left of the guarantees and of security is nearly all rules. A promise without its exception is false, and one with a vaguer exception is weaker. |
| Where a rare case goes | One reference page, linked from the step at which it can arise | Sections at the end of each task would have brought the long pages back. Old disks and memory also belong to several tasks. |
| Every error in troubleshooting, or only some | 32 of 58 rows | Most errors now carry their own remedy, and their rows only repeated it. Each row was compared with the source's text. The price is that a search of the manual for such an error finds nothing. |
| Limits as a summary of all pages, or only what no other has | The latter | It was the fourth copy, and the first to go stale. |
| A table of cases, or one worked example | The example, for overdue keys and for counts after a jump of the clocks | The review could not read the table's rows. Their exact rules are in docs/safety.md. |

The reference keeps the old headings, and so do the tasks, so a script could mend the links, and `test/docs` proves them.

## What went wrong

- **Shortening changed promises.** A comparison of the first draft with the old page, row by row, found four. "Deletes that free room go on" had become "deletes go on", which is false. An exception for a lossy link had lost "and no other node can relay", which made it wider. That a minority's power cut stops no service had gone, and so had that other slots go on beside a slow catch-up. All are back.
- **A false sentence was about to be carried over.** The old page said that an import needs a finished upgrade. The code asks only for protocol 7, so it works throughout this one.

## Following the pages

The model that wrote the pages followed them on six nodes with credentials: deploy, a user, prefixes, export, grow, shrink, one team's restore, a power cut with `resume`, and the loss of three disks with `recover`. Every command worked. The upgrade, Kubernetes and a restore into a new cluster were not followed.
Two steps were unclear: deploy said to copy all credentials, though `ca.key` must stay off the nodes, and nothing said how later commands find the cluster. Both are mended. No reader who is new to the project has tried these pages yet.

# Shortening the longest pages

Eight pages held three fifths of the manual. Much of their text repeated something that is kept nearer to the truth: a constant, an encoder, `--help`, `go doc` or a metric's help text.
The copies had begun to drift. The table of a head's fields lacked two that the encoder writes. f9607690 has the pages as they were, with every threshold of that day.

| Page | Words before | After | Where the rest stands |
|---|--:|--:|---|
| Safety | 6,285 | 3,901 | Comments in `bundle`, `table/moment`, `cluster/rescue`, and `paxos` (absences, batches, vouching, shedding, old disks) |
| Storage | 5,156 | 2,231 | Layouts in `store/format.go`, `paxos/record.go` and `register/head.go`; the carry in `persist/carry.go` |
| Architecture | 4,499 | 1,694 | Each mechanism's file, with its constants; the rules for receipts in the safety page |
| Testing | 2,963 | 1,415 | `--help` of the four tools; each checking caller's comment in `chaos/load` |
| Commands | 5,735 | 4,348 | The options of the backup commands beside their parsers |
| Clients | 3,541 | 1,995 | `go doc ./client`; the replies that only our clients use, beside their code |
| Monitoring | 2,112 | 1,415 | The help texts of `/metrics` |
| Recipes | 2,607 | 2,394 | One sentence on retries, in place of a row in each recipe |

| Question | Chosen | Why not the other |
|---|---|---|
| A generated table of timing constants, as the review proposed, or none | None. The page says what each mechanism is for, and names its file. | A number without its reason tells a newcomer nothing, and the file has both. |
| Byte layouts in the manual, or beside the encoders | Beside them | Only somebody who changes the code needs them. The format of exports stays, since other programs read it. |
| Cut the proof too | No. The rules, the nine invariants and the argument stand whole. | A proof with a step left out is none. The side mechanisms keep their example and their reason, and give their case analysis to the code. |
| Halve the commands and the recipes | No | What is left of the one is syntax, replies and limits. The other is mostly scripts, which tests take from the page. |

The manual went from 54,952 words to 41,367, by `wc -w`, which also counts the bars of tables. The aim of 28,000 was missed.
A second reading of the draft found five facts that the cut had lost or bent, such as that a collection's scan is no snapshot. They are back. No newcomer has read these pages yet.

# Reaching half

## The problem

At 561ce09a the README and docs/ had 42,684 words, against an aim of 28,000. The two cuts before had shortened sentences, and what was left was mostly rules. Shortening those again would have made riddles, or weaker promises.
So this cut asked of each passage who needs it, and whether the product already says it.

## The counts

Words are by `wc -w` over README.md and docs/*.md, which also counts the bars of tables. The second row leaves out whatever has no letter or digit, to show that turning tables into lists is not the gain.
Terms are the glossary's entries and the phrases in italics, without repeats. That count gives 159 for 8cf0c54d, where a model's review had found about 150.

| | 8cf0c54d | 561ce09a | After |
|---|--:|--:|--:|
| Words | 57,631 | 42,684 | 28,332 |
| Words with a letter or digit | 52,400 | 38,557 | 25,689 |
| Terms | 159 | 93 | 48 |
| Of those, in the glossary | 75 | 34 | 25 |
| clients/README.md | 2,064 | 2,327 | 1,562 |
| CHANGELOG.md | | 9,070 | 5,586 |

**About half of the gain is a move, and not a cut.** These 7,900 words still exist, nearly unchanged, and the manual links to each. With them it would have about 36,000, and more terms.

| What | Now in | Words | Its reader |
|---|---|--:|---|
| The proof of safety, whole | `internal/server/paxos/README.md` | 3,940 | Changes the consensus, or audits it |
| The file's format, start-up, signs and doubts | `internal/server/store/README.md` | 1,320 | Changes the store |
| The protocol of datagrams | `internal/datagram/README.md` | 1,080 | Writes a client |
| The fields of exports, and their commands | `internal/backup/README.md` | 530 | Writes a tool for backups |
| `ack~` and chained ids, tickets, waiting for a pop | `clients/SPEC.md` | 600 | Writes a client |
| Java's jar | `clients/java/README.md` | 200 | Uses Java |
| The report of a fault run | The comment of package `chaos` | 200 | Runs one |

The rest was said twice: flags (in `--help`), metrics (in `/metrics`), errors that carry their remedy, the Go client's calls (in `go doc`), mechanisms (in package comments and this journal), and what Redis does too.
Collections are now described by the commands that they lack. That list was made by comparing `COMMAND LIST` with Valkey's `ACL CAT`, which showed that no page had mentioned `SORT`.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| The proof in a Go comment, or a page beside the code | A page | It has tables and links, which `test/docs` checks only in Markdown. |
| The recipes' scripts on the page, or in files | On the page | They are what a user copies, and tests run them from there. They cost about 1,000 words. |
| Shorten the guarantees, the tutorial and the tasks | No; some grew | Nearly each sentence is a promise or a step. Where a sentence was a riddle, it got an example with named nodes. |
| Drop the changelog's steps for releases 3 to 7 | No | A cluster of those can still upgrade, and meets every one. Their lists of features and fixes went, but for the ways in which they lost data. |

The metrics that the page no longer names are still checked, by the list in `test/e2e/monitoring_test.go`. The test of quoted errors now has 17 rows to check, since the page has no more.

## How the cut was checked

A script listed each number and each piece of code in the old pages that stood nowhere in the new ones, the moved ones or `--help`. Going through that list and the old text found about ten limits and settings that had been lost. One sentence had become false without its exception: that twenty nodes give a prefix four times its limit, unless its keys share a hash tag. All are back.

About 100 statements of the page on commands were then tried on `regrid dev`. Two old ones were wrong. `PTTL` does show a lease's margin, and hides only an expiry's. And `SPOP` is not held to 10,000 elements by a set's bytes, as "a pop" had said.

The model that wrote the pages then followed them: the README in a fresh clone, and on five addresses with credentials deploy, an upgrade from 8cf0c54d, backups, one team's restore, and a restore into a new cluster. Every command worked. systemd and Kubernetes were not tried, and no reader who is new to the project has seen this text.

| Page | Stumble, now mended |
|---|---|
| Deploy | No step installed the binary, or checked the result. The command lacked `--http`, so the alerts of the last step had nothing to scrape. *Zone* was not explained. |
| Back up | Nothing said that `backup schedule` keeps running, or how to list its files. The export and the import of one team read as consecutive steps. |
| Upgrade | "One zone of three" was a riddle, and the finish did not say which binary to use. |
| Changelog | Three steps stood among the features and fixes: opening UDP, `resume`'s new flags, and searching old logs for passwords. Three were missing: `rmem_max`, the new alerts, and the right to a ticket. |

## Names in the code

| Was | Is |
|---|---|
| `workbench` | `workingSet` |
| `vigil` | `renewal` |
| `haul` | `dueKeys` |
| `estate`, `bequest`, `legacy`, `heir` in the packages | `carryover`, `carried`, `knownKeys`, `claimant` |
| `panel`, `lineup` | `followerSet`, `followerKey` |
| `convoy`, `signpost` | `moveQueue`, `announce` |
| `volley`, `salvo` | `burst`, `orderedBurst` |
| `upheaval` | `churn` |
| `knock` in the Go client | `tcpCheck` |
| `Courier` in Python and JavaScript | `Deliverer` |

Older entries of this journal keep the old names. Many private words remain, each explained where it is declared, such as `crew`, `era`, `brim`, `tenure`, and `knock` between nodes.
