# Changing credentials while a node runs

A password file held one password and was read at the start. During a rolling restart some nodes took only the old password and the others only
the new one, so every client failed somewhere. Certificates ended without a warning, and SIGHUP, which is what an operator sends to reload, killed the node.

None of these choices needed a measurement.

| Question | Chosen | Others, and why not |
|---|---|---|
| When to reload | At SIGHUP, and when the six files have changed and then stayed the same for one look, 2 s later | Only at the signal: the image has no shell to send one, and tools that renew certificates just replace files. inotify: the kubelet turns a link above the files, and network mounts report nothing. At the first sight of a change: half a password would be valid for a moment, and a new key would meet the old certificate. |
| What a bad file does | All old credentials stay, and the log, the status and a metric say why | Taking the files that are good: a certificate, its key and its authority are right only together, and so are three roles' passwords, which must differ. |
| A line that starts with `#` | An error, in a file of several lines | As a password, `#old-password` would let in whoever knows the revoked one. Skipped as a comment, a real password that starts so would stop working when a second line is added. In a file of one line, only a `#` that stands alone is an error. |
| Open connections | At first they stayed logged in; they now [end](users.md#ending-connections) | Closing those whose password has gone cuts pipelines, which stock clients send again. But then a leak needed a rolling restart. |
| The peers' authority | The transport asks for a new `tls.Config` for each connection | `crypto/tls` has callbacks for certificates, but a dialler has none for its roots. One would have to turn verification off and do it by hand. |
| When to warn | 30 days ahead, or for the last quarter of a short life | A fixed 30 days would warn all the time of a certificate that lasts a week. |

The end that counts is the earlier of the node's certificate and its authority. `--renew` gives ten more years to a certificate whose authority may
have a month left, so a warning about `node.pem` alone would have gone quiet just before the outage.

Loading now checks that the certificate is good for both ends of a connection. One that is only for servers would have been taken at a reload, and failed
days later, when the first link had to be dialled again.

A byte-order mark is now dropped anywhere in a file. `cat` of two authorities saved on Windows leaves one before the second `BEGIN` line, and a PEM reader passes over such a block without an error.
