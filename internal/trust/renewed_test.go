package trust_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/trust"
)

func TestRenewedTLSFollowsItsFile(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var authorities [2]string
	var nodes [2]tls.Certificate
	for i := range nodes {
		dir := filepath.Join(t.TempDir(), "creds")
		must(creds.Create(dir, nil))
		text, err := os.ReadFile(filepath.Join(dir, creds.CAFile))
		must(err)
		authorities[i] = string(text)
		nodes[i], err = tls.LoadX509KeyPair(filepath.Join(dir, "node.pem"), filepath.Join(dir, "node.key"))
		must(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	file := filepath.Join(t.TempDir(), "ca.pem")
	must(os.WriteFile(file, []byte(authorities[0]), 0o600))
	config, err := trust.RenewedTLS(file)
	must(err)
	trusts := func(node tls.Certificate) bool {
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_ = tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{node}}).Handshake()
				conn.Close()
			}
		}()
		conn, err := tls.Dial("tcp", listener.Addr().String(), config)
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	for _, step := range []struct {
		name, text string
		want       [2]bool
	}{
		{"the old", authorities[0], [2]bool{true, false}},
		{"both", authorities[0] + authorities[1], [2]bool{true, true}},
		{"the new", authorities[1], [2]bool{false, true}},
		{"half a file", authorities[0][:100], [2]bool{false, true}},
	} {
		must(os.WriteFile(file, []byte(step.text), 0o600))
		if got := [2]bool{trusts(nodes[0]), trusts(nodes[1])}; got != step.want {
			t.Errorf("with %s it trusts %v", step.name, got)
		}
	}
}
