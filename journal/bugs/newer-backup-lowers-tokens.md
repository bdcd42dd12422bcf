# The newer of two backups lowered tokens, and so did a quick second restore

Found by a tester, which was a model, in the first fix of [the second restore](second-restore-repeats-tokens.md). That file has the cause, the fix and the test, under "What failed".
