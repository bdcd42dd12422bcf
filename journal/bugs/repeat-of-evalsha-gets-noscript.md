# The repeat of an `EVALSHA` got `NOSCRIPT`

**Found by** a tester, which was a model. `ONCE id EVALSHA` ran, the node restarted, and the repeat got `NOSCRIPT` and not the first reply.

**Cause.** The node looked for the script before the id reached its register, and a receipt's hash covered the script's text.

**Fix.** From the upgrade's finish on, the hash covers the script's SHA-1. A node that lacks the script sends an `op.Recall`, which only looks for the receipt. Without one the reply is `NOSCRIPT`, and the id stays open.
A transaction had the same mistake. It now queues the step, and `EXEC` gives the first reply or `NOSCRIPT`.

**Cost.** The owner takes a SHA-1 for each script with an id. `NOSCRIPT` under an id needs the owner. A receipt from before the finish can be matched only with the script's text.

**Tests.** `TestARepeatOfAForgottenScriptGetsItsReply`, and `TestARepeatedTransactionGetsItsReplyThoughItsScriptIsForgotten`, which failed while a transaction's recall was hashed as a script's.
