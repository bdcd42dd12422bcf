# A certificate of over 16 KiB cut all peer links

Made by [the bound on handshakes](tls-strangers-pass-max-memory.md), and found by its tester (a model), with `long-certificate-splits-the-cluster`.

**How it showed.** `regrid creds --hosts` with 600 names made a certificate that release 4 accepted. After the upgrade no node reached another, and no log line said why.

**Cause.** I bounded handshakes to 16 KiB on both ports, thinking of chains of RSA certificates and not of a list of hosts.

**Fix.** The peer port has no bound of its own on a handshake. Beyond 16 KiB it waits to be one of eight (`transport/stranger.go`), which bounds strangers' memory as well. A limit of twice the node's own certificate
would have failed in the middle of a renewal with a longer list.

**Test.** `TestLongHandshakesTakeTurns` links two nodes with a certificate of 1,000 hosts. The script then passed.

**Cost.** Strangers can keep those eight turns, and so delay the links of a cluster with such a certificate.
