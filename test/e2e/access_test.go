package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/trust"
)

type rolePasswords struct{ metrics, reader, writer, admin string }

func makeCreds(t *testing.T) (dir string, passwords rolePasswords, anonymous remote.Target) {
	dir = filepath.Join(t.TempDir(), "creds")
	if out, err := regrid(t, nil, "creds", "--out", dir); err != nil {
		t.Fatal(out)
	}
	must(t, os.Remove(filepath.Join(dir, "ca.key"))) // nodes must not need it
	secure, err := trust.ClientTLS(filepath.Join(dir, creds.CAFile))
	must(t, err)
	read := func(file string) string { return strings.TrimSpace(readFile(t, dir, file)) }
	passwords = rolePasswords{read(creds.MetricsFile), read(creds.ReaderFile), read(creds.WriterFile), read(creds.AdminFile)}
	return dir, passwords, remote.Target{TLS: secure}
}

func TestCredentialsGuardEveryPort(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	grid := found(t, local.Options{Nodes: 3, Creds: dir, Flags: []string{"--enable-flush"}})
	node := grid.Nodes[0]
	as := func(password string) remote.Target { return remote.Target{TLS: anonymous.TLS, Password: password} }

	t.Run("clients", func(t *testing.T) {
		expect(t, remote.Target{Password: passwords.admin}, node.Addr, "PING", "ERR this port needs TLS")
		expect(t, anonymous, node.Addr, "GET k", "NOAUTH")
		expect(t, anonymous, node.Addr, "REGRID status {}", "NOAUTH")
		expect(t, as("guess"), node.Addr, "GET k", "WRONGPASS")
		expect(t, as(passwords.metrics), node.Addr, "SCAN 0 WITH DUMPS", "NOPERM")
		expect(t, as(passwords.reader), node.Addr, "SET k v", "NOPERM")
		expect(t, as(passwords.writer), node.Addr, "SET k v", "OK")
		expect(t, as(passwords.writer), node.Addr, "FLUSHALL", "NOPERM")
		expect(t, as(passwords.writer), node.Addr, "REG.RESTORE k 6755399441055745 v IMPORT", "NOPERM")
		expect(t, as(passwords.writer), node.Addr, "REGRID remove {}", "NOPERM")
		for _, addr := range grid.Addrs() {
			expect(t, as(passwords.reader), addr, "GET k", "v")
		}
		expect(t, as(passwords.admin), node.Addr, "FLUSHALL", "OK")
		expect(t, as(passwords.reader), node.Addr, "GET k", "nil")
	})

	t.Run("http", func(t *testing.T) {
		for _, probe := range []string{"/healthz", "/readyz", "/servingz"} {
			eventually(t, probe+" answers without a password", func() bool {
				got, _ := fetch(t, "https://"+node.HTTPAddr+probe, anonymous.TLS, "")
				return got == http.StatusOK
			})
		}
		for path, reader := range map[string]int{"/": 200, "/metrics": 200, "/debug/pprof/heap": 403} {
			scraper := map[bool]int{true: 200, false: 403}[path == "/metrics"]
			for password, want := range map[string]int{"": 401, "guess": 401, passwords.metrics: scraper, passwords.reader: reader, passwords.admin: 200} {
				if got, body := fetch(t, "https://"+node.HTTPAddr+path, anonymous.TLS, password); got != want {
					t.Errorf("%s with %q: got %d, want %d: %.100s", path, password, got, want, body)
				}
			}
			if got, _ := fetch(t, "http://"+node.HTTPAddr+path, nil, passwords.admin); got == http.StatusOK {
				t.Errorf("%s is served without TLS", path)
			}
		}
	})

	t.Run("status with a password from the environment", func(t *testing.T) {
		env := []string{"REGRID_PASSWORD=" + passwords.reader, "REGRID_CA=" + filepath.Join(dir, creds.CAFile), "REGRID_ADDR=" + node.Addr}
		if out, err := regrid(t, env, "status", "--wait", patience.String()); err != nil || !strings.Contains(out, "n3") {
			t.Errorf("%v: %s", err, out)
		}
	})
}

func TestServeRefusesBadFlagsBeforeTouchingAnything(t *testing.T) {
	t.Parallel()
	spare := layOut(t, local.Options{Nodes: 1}).Nodes[0]
	for flags, want := range map[string]string{
		"--listen 0.0.0.0:0":         "needs credentials",
		"--peer-listen :0":           "needs credentials",
		"--http [::]:0":              "needs credentials",
		"--listen 127.0.0.1":         "missing port",
		"--join 127.0.0.1":           "a host and a port",
		"--advertise 0.0.0.0:7400":   "a host and a port",
		"--creds missing":            "ca.pem",
		"--creds missing --insecure": "can't be used together",
		"--listen 127.0.0.1:0":       "a fixed port",
		"--zone <b>":                 "letters, digits",
		"--log-level loud":           "log-level",
		"--repair-after=-1s":         "negative",
	} {
		dir := filepath.Join(t.TempDir(), "data")
		env := []string{"REGRID_DIR=" + dir, "REGRID_NAME=n1", "REGRID_LISTEN=" + spare.Addr, "REGRID_PEER_LISTEN=" + spare.PeerAddr}
		out, err := regrid(t, env, strings.Fields("serve "+flags)...)
		if err == nil || !strings.Contains(out, want) {
			t.Errorf("%s: got %v, %q; want an error with %q", flags, err, out, want)
		}
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%s: the data directory was made", flags)
		}
	}
}

func TestRequireIDsAndDefaults(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	node.Env = []string{"REGRID_REQUIRE_IDS=true"}
	must(t, grid.Start(t.Context()))
	expect(t, plain, node.Addr, "GET k", "ERR CLUSTERDOWN")
	if status, body := get(t, node, "/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(body, "regrid init") {
		t.Errorf("/readyz before init: %d %s", status, body)
	}
	must(t, grid.Init(t.Context()))
	expect(t, plain, node.Addr, "SET k v", "ERR")
	expect(t, plain, node.Addr, fmt.Sprintf("ONCE lane:%d SET k v", time.Now().UnixMicro()), "OK")
	expect(t, plain, node.Addr, "FLUSHALL", "ERR")
	expect(t, plain, node.Addr, "GET k", "v")

	if out, err := regrid(t, nil, node.CommandLine()[1:]...); err == nil || !strings.Contains(out, "in use") {
		t.Errorf("a second process on the directory: %v, %q", err, out)
	}
}
