package trust

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
)

// RenewedTLS is ClientTLS for a process that outlasts a change of the authority. It reads the file at each
// handshake, and while that is unusable goes by the last that was not.
func RenewedTLS(caFile string) (*tls.Config, error) {
	config, err := ClientTLS(caFile)
	if err != nil {
		return nil, err
	}
	var latest atomic.Pointer[x509.CertPool]
	latest.Store(config.RootCAs)
	config.InsecureSkipVerify = true // RootCAs cannot change, so VerifyConnection takes the place of that check.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if authority, err := LoadAuthority(caFile); err == nil {
			latest.Store(authority)
		}
		options := x509.VerifyOptions{Roots: latest.Load(), DNSName: NodeName, Intermediates: x509.NewCertPool()}
		for _, certificate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(certificate)
		}
		if _, err := state.PeerCertificates[0].Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	return config, nil
}
