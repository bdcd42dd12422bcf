# An installed draft could count as lately stored

Found by the simulator, in about one seed of 3,000, within an hour of c123d887. No release had it.

**How it showed.** A node could not load its file: a register lacked parts of its state. It would have started empty, and been refilled.

**Cause.** The carry [skips a register](../nine-million.md) whose parts are all in commits that it keeps. One that is not stored whole is dated half of all commit numbers back.
`InstallDraft` did that to a date which `store` had just replaced by the old record's. If that had been carried in pieces, it was half back already, and so became the present.

**Fix.** It goes by the commit of the present. `TestAnInstalledDraftNeverCountsAsLatelyStored` fails without that.

**Wrong guess.** The change had passed 3,000 seeds, and three planted mistakes in the same dates were each caught within 70. That showed that the simulator reached the code, and not that it had tried two of them in a row.
