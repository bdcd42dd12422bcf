package node

import "github.com/regrid/regrid/internal/server/cluster/status"

func (n *Node) credentialsReport() (r status.Credentials) {
	reloader := n.config.Creds
	if reloader == nil {
		return r
	}
	e := reloader.Expiry()
	r.Expires, r.File, r.Expiring = e.At.Unix(), e.File, e.Near()
	if err := reloader.Refusal(); err != nil {
		r.Refusal = err.Error()
	}
	return r
}

func (n *Node) collectCredentials(out metrics) {
	r := n.credentialsReport()
	gauge(out, "certificate_expiry_timestamp_seconds", r.Expires, "Unix time at which the node's certificate or its authority ends. 0 without TLS.")
	gauge(out, "certificate_expiring", oneIf(r.Expiring), "1 once that time is near.")
	gauge(out, "credentials_refused", oneIf(r.Refusal != ""), "1 while the files of --creds cannot be used, and older ones are.")
}
