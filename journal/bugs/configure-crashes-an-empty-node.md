# `configure` crashes a node that has no cluster

**Found by** a tester, which was a model (row N39). `configure --cluster-ports` before `init` ended the node with a nil pointer.

**Cause.** Each command that edits the map checked for itself that there is one, and this one did not.

**Fix.** `Agent.edit` checks, for all of them. **Cost:** none.

**Test.** `TestEveryCallOfTheOperatorsSurvivesANodeWithoutACluster` goes through every call that a node has, so it covers the next one too. It panicked before. The script passes.
