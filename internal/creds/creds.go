// Package creds makes and loads a cluster's credentials: a private certificate
// authority, one certificate that all nodes share, and a password for each role.
//
// Holding the node key is what makes a process a member of the cluster. Clients
// get only the authority's certificate and a password.
package creds

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/regrid/regrid/internal/trust"
)

// The files of a credentials directory.
const (
	CAFile       = "ca.pem"
	caKeyFile    = "ca.key"
	nodeCertFile = "node.pem"
	nodeKeyFile  = "node.key"
	ReaderFile   = "reader.password"
	WriterFile   = "writer.password"
	AdminFile    = "admin.password"
)

// Passwords holds the password of each role.
type Passwords struct {
	Reader, Writer, Admin string
}

// Bundle is what a node needs in order to listen beyond loopback.
type Bundle struct {
	Passwords Passwords

	authority *x509.CertPool
	node      tls.Certificate
}

// Load reads a directory that Create wrote.
func Load(dir string) (*Bundle, error) {
	authority, err := trust.LoadAuthority(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	node, err := loadKeyPair(filepath.Join(dir, nodeCertFile), filepath.Join(dir, nodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("node certificate in %s: %w", dir, err)
	}
	if _, err := node.Leaf.Verify(x509.VerifyOptions{Roots: authority, DNSName: trust.NodeName}); err != nil {
		return nil, fmt.Errorf("node certificate in %s: %w", dir, err)
	}
	passwords, err := loadPasswords(dir)
	if err != nil {
		return nil, err
	}
	return &Bundle{Passwords: passwords, authority: authority, node: node}, nil
}

// ServerTLS is for the client and HTTP ports, where a password says who calls.
func (b *Bundle) ServerTLS() *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{b.node}, MinVersion: tls.VersionTLS12}
}

// PeerTLS is for both ends of a connection between nodes.
func (b *Bundle) PeerTLS() *tls.Config {
	return &tls.Config{
		Certificates:                []tls.Certificate{b.node},
		RootCAs:                     b.authority,
		ClientCAs:                   b.authority,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  trust.NodeName,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ReadPassword reads a password file, without the white space around its text.
func ReadPassword(file string) (string, error) {
	text, err := trust.ReadText(file)
	if err != nil {
		return "", err
	}
	password := strings.TrimSpace(string(text))
	if password == "" {
		return "", fmt.Errorf("%s is empty", file)
	}
	if strings.ContainsAny(password, "\r\n") {
		return "", fmt.Errorf("%s has several lines, but must hold only the password", file)
	}
	return password, nil
}

func loadPasswords(dir string) (Passwords, error) {
	reader, readerErr := ReadPassword(filepath.Join(dir, ReaderFile))
	writer, writerErr := ReadPassword(filepath.Join(dir, WriterFile))
	admin, adminErr := ReadPassword(filepath.Join(dir, AdminFile))
	if err := errors.Join(readerErr, writerErr, adminErr); err != nil {
		return Passwords{}, err
	}
	// The password alone selects the role, so a shared one would grant too much.
	if reader == writer || writer == admin || reader == admin {
		return Passwords{}, fmt.Errorf("two roles in %s have the same password", dir)
	}
	return Passwords{Reader: reader, Writer: writer, Admin: admin}, nil
}

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, certErr := trust.ReadText(certFile)
	key, keyErr := trust.ReadText(keyFile)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
