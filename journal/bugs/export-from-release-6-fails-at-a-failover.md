# An export across releases failed at a failover

**Found by** a tester, which was a model.

**How it showed.** This release's export from nodes of release 6 exited with 1 when a slot changed owner. So did that release's from upgraded nodes.

**Cause.** An export knows the end of a view by the error's whole text. 74e1cbe7 had changed two of its words.

**Fix.** The text is release 6's again. It blames transactions though any write counts now, which is the price of that release's tool working. The only other text of a fault that has changed since is matched by no tool.

**Test.** `TestAViewEndsWithTheSameErrorAsInRelease6` fails without the fix. The script passes in both directions.
