# A package did not leave a node at `--max-clients`

**Found by** a tester, which was a model.

The node's refusal of the connection was handed on as the reply to the library's first set-up command. It now counts as a broken link. The test is `full-node`.
