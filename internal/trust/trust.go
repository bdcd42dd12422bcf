// Package trust is the part of a cluster's credentials that a client needs. Like
// everything that the Go client links, it uses only Go's own libraries.
package trust

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"unicode/utf16"
)

// NodeName is in every node certificate. Nodes and clients check it in place of a
// host name, so that a node can be added at any address.
const NodeName = "node.regrid.internal"

// ClientTLS trusts the nodes of the cluster whose authority is in caFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	authority, err := LoadAuthority(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authority, ServerName: NodeName, MinVersion: tls.VersionTLS12}, nil
}

// LoadAuthority reads the certificates in a PEM file.
func LoadAuthority(file string) (*x509.CertPool, error) {
	text, err := ReadText(file)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	}
	if err := checkWhole(text); err != nil {
		return nil, fmt.Errorf("%s holds a damaged certificate: %w", file, err)
	}
	return pool, nil
}

// checkWhole finds what AppendCertsFromPEM and pem.Decode pass over in silence.
func checkWhole(text []byte) error {
	left := max(bytes.Count(text, []byte("-----BEGIN")), bytes.Count(text, []byte("-----END")))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if left--; block.Type != "CERTIFICATE" {
			continue
		}
		if _, err := x509.ParseCertificate(block.Bytes); err != nil {
			return err
		}
	}
	if left > 0 {
		return errors.New("it is not valid PEM")
	}
	return nil
}

// ReadText returns a file as UTF-8. It heeds a byte-order mark, which would
// otherwise become part of a password.
func ReadText(file string) ([]byte, error) {
	text, err := os.ReadFile(file)
	switch {
	case bytes.HasPrefix(text, []byte{0xff, 0xfe}):
		return fromUTF16(text[2:], binary.LittleEndian), err
	case bytes.HasPrefix(text, []byte{0xfe, 0xff}):
		return fromUTF16(text[2:], binary.BigEndian), err
	}
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err // files that were joined have one each
}

func fromUTF16(text []byte, order binary.ByteOrder) []byte {
	units := make([]uint16, len(text)/2)
	for i := range units {
		units[i] = order.Uint16(text[2*i:])
	}
	return []byte(string(utf16.Decode(units)))
}
