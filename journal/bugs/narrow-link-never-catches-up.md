# A node behind a narrow link never caught up

Row 41. Found by a tester (a model). [narrow-link-stops-the-cluster.md](narrow-link-stops-the-cluster.md) has the causes, the fix and the tests.
