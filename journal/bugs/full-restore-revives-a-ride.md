# A full restore revived a ride

**Found by** a tester, which was a model.

**How it showed.** A program deleted a ride, and reset its minutes. After an export, a flush and an import into the same cluster, `Assign` brought both back. An import into a new cluster was right.

**Cause.** For the sake of [release 6's callers](recipes-old-and-new-admit-twice.md), the recipe keeps copies outside the prefix, and a note of their versions. Such an import raises all versions, so the stale copies count as changed.

**Fix.** ba5a61a9, which had meanwhile been made for the same mistake after `import --overwrite`.

**Test.** That commit's. The script fails with the recipe of a424aa76, and passes now.
