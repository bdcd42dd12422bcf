# A fifth export made another fail

**Found by** a tester, which was a model.

**How it showed.** Of six exports of one large slot, two failed, with an error that named two untrue causes.

**Cause.** A slot's fifth view ended its oldest, whoever that belonged to, and its exporter began another at once.

**Fix.** Each user may have four views of a slot. A fifth gets `TRYAGAIN`, and the exporter waits for up to ten minutes. An interrupted export ends its views. One that waits keeps its view alive by a scan, where it had read a key that a team's user may not read.

**Tests.** `TestAFifthCutWaitsAndHoldsUpNoOtherUser`, `TestOneUsersViewsDoNotHoldUpAnothersBackup` and `TestAnExportOutlastsFailoversAndOtherExports`. The script passes.

**Cost.** The views of an export that was killed keep their places for a minute.
