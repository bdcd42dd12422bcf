# A repeat of a watched transaction got `IDREUSED`

**Found by** a tester, which was a model.

**How it showed.** `WATCH`, `MULTI`, `INCR` and `ONCE id EXEC` ran, and the same words then got that error.

**Cause.** The receipt's hash covered the guards' stamps, which the transaction itself changes.

**Fix.** It covers only which keys are guarded. Until `upgrade finish`, receipts keep the hash that release 6 knows, and so the fault.

**Test.** `TestAGuardsStampIsNoPartOfTheMeaning` failed before. The script passes.

**Cost.** A loop that tries an aborted transaction again under the same id gets the first nil again, where `IDREUSED` told it to take a new id.
