package e2e

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/trust"
)

func readFile(t *testing.T, dir, file string) string {
	text, err := os.ReadFile(filepath.Join(dir, file))
	must(t, err)
	return string(text)
}

func writeFile(t *testing.T, dir, file, text string) {
	must(t, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
}

// hangUp sends SIGHUP to each node, and waits until it has logged what came of that.
func hangUp(t *testing.T, grid *local.Cluster) {
	for _, node := range grid.Nodes {
		count := func() int { return strings.Count(readFile(t, "", node.LogFile), "cause=signal") }
		before := count()
		must(t, syscall.Kill(node.Pid(), syscall.SIGHUP))
		eventually(t, node.Name+" reloads", func() bool { return count() > before })
	}
}

func TestCredentialsChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	grid := found(t, local.Options{Nodes: 3, Creds: dir})
	everywhere := func(secure *tls.Config, password, want string) {
		t.Helper()
		for _, addr := range grid.Addrs() {
			expect(t, remote.Target{TLS: secure, Password: password}, addr, "PING", want)
		}
	}
	old := passwords.writer
	writeFile(t, dir, creds.WriterFile, "\ufeffnew\r\n\r\n"+old+"\r\n")
	hangUp(t, grid)
	everywhere(anonymous.TLS, "new", "PONG")
	everywhere(anonymous.TLS, old, "PONG")

	writeFile(t, dir, creds.WriterFile, "\n")
	hangUp(t, grid)
	everywhere(anonymous.TLS, old, "PONG")
	out, _ := grid.Run(t.Context(), "status")
	_, metrics := fetch(t, "https://"+grid.Nodes[0].HTTPAddr+"/metrics", anonymous.TLS, "new")
	if !strings.Contains(string(out), "writer.password is empty") || !strings.Contains(metrics, "\nregrid_credentials_refused 1\n") {
		t.Errorf("a bad file is not in the status and the metrics:\n%s", out)
	}
	awaitLog(t, grid.Nodes[0], "writer.password is empty")

	writeFile(t, dir, creds.WriterFile, "new\n")
	for _, addr := range grid.Addrs() {
		eventually(t, "the old password ends with no signal", func() bool {
			return strings.HasPrefix(say(t, remote.Target{TLS: anonymous.TLS, Password: old}, addr, "PING"), "WRONGPASS")
		})
	}

	next, _, nextAnonymous := makeCreds(t)
	writeFile(t, dir, creds.CAFile, readFile(t, dir, creds.CAFile)+readFile(t, next, creds.CAFile))
	hangUp(t, grid)
	for _, files := range [][]string{{"node.pem", "node.key"}, {creds.CAFile}} {
		for _, file := range files {
			writeFile(t, dir, file, readFile(t, next, file))
		}
		hangUp(t, grid)
	}
	everywhere(nextAnonymous.TLS, "new", "PONG")
	if got := say(t, anonymous, grid.Nodes[0].Addr, "PING"); !strings.Contains(got, "unknown authority") {
		t.Errorf("with the old authority: %s", got)
	}
	if code, body := fetch(t, "https://"+grid.Nodes[0].HTTPAddr+"/metrics", nextAnonymous.TLS, "new"); code != 200 {
		t.Errorf("HTTP with the new authority: %d %.100s", code, body)
	}
	// It knows only the new authority, so it links only if the others both show and trust that.
	grid.Nodes[2].Kill()
	heal(t, grid)
}

func TestCertificateNearItsEndIsWarnedOf(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "creds")
	must(t, creds.Create(dir, nil))
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, creds.CAFile), filepath.Join(dir, "ca.key"))
	must(t, err)
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "node.pem"), filepath.Join(dir, "node.key"))
	must(t, err)
	leaf := pair.Leaf
	leaf.NotAfter = time.Now().Add(time.Hour)
	der, err := x509.CreateCertificate(rand.Reader, leaf, authority.Leaf, leaf.PublicKey, authority.PrivateKey)
	must(t, err)
	secure, err := trust.ClientTLS(filepath.Join(dir, creds.CAFile))
	must(t, err)
	writeFile(t, dir, "node.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))

	grid := found(t, local.Options{Nodes: 1, Creds: dir})
	node := grid.Nodes[0]
	shown := func() string {
		status, err := grid.Run(t.Context(), "status", "--wait", patience.String())
		must(t, err)
		_, metrics := fetch(t, "https://"+node.HTTPAddr+"/metrics", secure, strings.TrimSpace(readFile(t, dir, creds.ReaderFile)))
		return string(status) + metrics
	}
	awaitLog(t, node, "a certificate is near its end")
	before := shown() + readFile(t, "", node.LogFile)
	must(t, creds.Renew(dir, nil))
	hangUp(t, grid)
	after := shown()
	for _, warning := range []string{
		"a certificate is near its end", "On n1 the certificate in node.pem lasts only until", "\nregrid_certificate_expiring 1\n",
		fmt.Sprintln("\nregrid_certificate_expiry_timestamp_seconds", float64(leaf.NotAfter.Unix())),
	} {
		if !strings.Contains(before, warning) || strings.Contains(after, warning) {
			t.Errorf("%q is not shown until the renewal, and only until then", warning)
		}
	}
}

func TestNodeOutlivesItsTerminalAndItsLog(t *testing.T) {
	t.Parallel()
	node := layOut(t, local.Options{Nodes: 1}).Nodes[0]
	reader, writer, err := os.Pipe()
	must(t, err)
	must(t, reader.Close())
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, node.CommandLine()[1:]...)
	cmd.Stderr = writer
	must(t, cmd.Start())
	must(t, writer.Close())
	eventually(t, "it serves", func() bool { return say(t, plain, node.Addr, "PING") == "PONG" })
	must(t, cmd.Process.Signal(syscall.SIGHUP))
	expect(t, plain, node.Addr, "PING", "PONG")
	must(t, cmd.Process.Signal(syscall.SIGTERM))
	must(t, cmd.Wait())
}
