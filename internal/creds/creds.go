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
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NodeName is in every node certificate. Nodes and the command line check it in
// place of a host name, so that a node can be added at any address.
const NodeName = "node.regrid.internal"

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
	authority, err := loadAuthority(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	node, err := loadKeyPair(filepath.Join(dir, nodeCertFile), filepath.Join(dir, nodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("node certificate in %s: %w", dir, err)
	}
	if _, err := node.Leaf.Verify(x509.VerifyOptions{Roots: authority, DNSName: NodeName}); err != nil {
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
		ServerName:                  NodeName,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// ClientTLS trusts the nodes of the cluster whose authority is in caFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	authority, err := loadAuthority(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authority, ServerName: NodeName, MinVersion: tls.VersionTLS12}, nil
}

// ReadPassword reads a password file, without the white space around its text.
func ReadPassword(file string) (string, error) {
	text, err := readText(file)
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

func loadAuthority(file string) (*x509.CertPool, error) {
	text, err := readText(file)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	}
	return pool, nil
}

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, certErr := readText(certFile)
	key, keyErr := readText(keyFile)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

// readText heeds a byte-order mark, which would otherwise become part of a password.
func readText(file string) ([]byte, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	return text, err
}
