# An import counted its own registers as the cluster's

**Found by** a tester, which was a model. No data was wrong.

**How it showed.** 30,000 keys were imported into an empty cluster while its nodes were killed in turn. The import said that it "kept" 918 to 2,127 "that the cluster already had", in four of four runs.

**Cause.** An import writes without ids where it can, so that its receipts take no memory. A write whose reply is lost is sent again, and finds its own register.

**Fix.** The import looks whether the key exists before it writes. If it did not, and the write then finds the file's value there, that counts as restored.

**Not taken.** Ids would make the count exact, but [a backup then does not fit](backup-does-not-fit-its-own-cluster.md) a cluster like its own. To count every register that equals the file's as restored would
make a second import of the same file claim to have restored everything. I had stopped at those two, and missed that a look beforehand tells them apart.

**Test.** `TestAnImportCountsOnlyOthersRegistersAsKept` failed before. The tester's script passed five times of five.

**Cost.** One more read for each register. The script's import without kills took 6.0 s before and after, in one run each on two cores.
A register that an application changes between the two attempts is still counted as kept, and the application's value is indeed what stays.

## Again, for one key

A tester twice saw an import into an empty cluster say "kept 1", with the data right. Those runs could not be repeated, so the cause is from reading. The look covered only part of a repeated write's fates:

| The second attempt | Was counted as kept because | Shown by a test |
|---|---|---|
| Gets nil, since the floor has reached the fence, or an error. It is then sent with an id | That path never looked | Yes, for nil |
| Finds its collection, which has got a higher version than the file's | Members come in another order, so the versions were compared | Yes |
| Finds its key, which then expires; or the look before or after it fails | No answer counted as another's value | No |

The client sends a late call twice even without a fault. The looks are now one scan before the writes. And every refusal passes one function, and counts as kept only if the key was seen before, or is seen to hold something else.
`TestAnImportKnowsItsOwnRegistersWhateverFollowsTheirFirstWrite` failed before in those two cases.
