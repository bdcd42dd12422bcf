package e2e

import (
	"encoding/base64"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/remote"
)

func awaitTicket(t *testing.T, target remote.Target, addr string) (ticket *datagram.Ticket) {
	t.Helper()
	eventually(t, "a ticket is given", func() bool {
		reply, err := target.Do(t.Context(), addr, "CLIENT", "TICKET")
		if err == nil {
			ticket, err = datagram.ParseTicket(reply.Bytes)
		}
		return err == nil
	})
	return ticket
}

// opens reports whether a node has the key of a ticket.
func opens(t *testing.T, ticket *datagram.Ticket, addr string) bool {
	t.Helper()
	conn, err := net.Dial("udp", addr)
	must(t, err)
	defer conn.Close()
	var reply datagram.Reply
	eventually(t, "a probe is answered", func() bool {
		probe, _ := ticket.AppendRequest(nil, datagram.Stamp{}, datagram.Note{}, nil, datagram.UsualSize)
		_, _ = conn.Write(probe) // It is sent again.
		must(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
		size, err := conn.Read(probe)
		return err == nil && ticket.OpenReply(probe[:size], &reply)
	})
	return reply.Status != datagram.BadTicket
}

// Without credentials, anyone who reaches the peer port can fetch the map.
func TestTicketKeysFromBeforeCredentialsAreNotUsedWithThem(t *testing.T) {
	t.Parallel()
	dir, passwords, secure := makeCreds(t)
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	exposed := awaitTicket(t, plain, node.Addr)
	restart := func() {
		node.Kill()
		start(t, node)
	}
	restart()
	eventually(t, "the ticket has outlasted a restart", func() bool { return opens(t, exposed, node.Addr) })
	node.Flags, secure.Password = append(node.Flags, "--creds", dir), passwords.writer
	restart()
	if fresh := awaitTicket(t, secure, node.Addr); !opens(t, fresh, node.Addr) || opens(t, exposed, node.Addr) {
		t.Error("the node goes on with the old keys, or has no new ones")
	}
}

func TestTicketKeysDoNotComeBackWithCredentials(t *testing.T) {
	t.Parallel()
	dir, passwords, secure := makeCreds(t)
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	open := slices.Clip(node.Flags)
	restart := func(flags ...string) {
		node.Kill()
		node.Flags = append(open, flags...)
		start(t, node)
	}
	restart("--creds", dir)
	secure.Password = passwords.writer
	exposed := awaitTicket(t, secure, node.Addr)
	changes := func() int { return strings.Count(readFile(t, "", node.LogFile), "changed the cluster map") }
	eventually(t, "the secrets are in the map", func() bool { return changes() > 0 })
	before := changes()
	restart()
	eventually(t, "they are dropped", func() bool { return changes() > before })
	restart("--creds", dir)
	eventually(t, "the old ticket has ended, and new ones work", func() bool {
		return opens(t, awaitTicket(t, secure, node.Addr), node.Addr) && !opens(t, exposed, node.Addr)
	})
}

func TestADataDirectoryOpensNoDatagram(t *testing.T) {
	t.Parallel()
	dir, passwords, secure := makeCreds(t)
	secure.Password = passwords.writer
	grid := found(t, local.Options{Nodes: 1, Creds: dir})
	overheard, _ := awaitTicket(t, secure, grid.Nodes[0].Addr).AppendRequest(nil, datagram.Stamp{}, datagram.Note{}, nil, 0)
	must(t, grid.Stop())
	stolen, err := datagram.KeyringOf(storedSecrets(t, grid.Nodes[0].Dir), nil)
	must(t, err)
	if stolen.OpenRequest(overheard, new(datagram.Request)) == nil {
		t.Error("the secrets on the disk open it")
	}
}

func TestTheSecretsOfTicketsStayInTheNodesOwnFiles(t *testing.T) {
	t.Parallel()
	dir, passwords, admin := makeCreds(t)
	admin.Password = passwords.admin
	grid := found(t, local.Options{Nodes: 3, Creds: dir, Flags: []string{"--log-level", "debug"}})
	node := grid.Nodes[0]
	shown := map[string]string{}
	run := func(args ...string) {
		out, err := grid.Run(t.Context(), args...)
		must(t, err)
		shown[strings.Join(args, " ")] = string(out)
	}
	old := awaitTicket(t, admin, node.Addr)
	run("configure", "--new-ticket-keys")
	for _, addr := range grid.Addrs() {
		eventually(t, "the old ticket has ended", func() bool { return !opens(t, old, addr) })
	}
	expect(t, admin, node.Addr, "SET k v", "OK")
	export := filepath.Join(t.TempDir(), "export.jsonl")
	run("export", export)
	run("status")
	run("status", "--json")
	shown["the export"] = readFile(t, "", export)
	for _, command := range []string{"REGRID hello {}", "REGRID claimed {}", "REGRID status {}", "INFO all", "CONFIG GET *", "SCAN 0 COUNT 20000 WITH DUMPS"} {
		reply, err := admin.Do(t.Context(), node.Addr, strings.Fields(command)...)
		must(t, err)
		shown[command] = reply.String()
	}
	for _, path := range []string{"/", "/metrics"} {
		_, shown[path] = fetch(t, "https://"+node.HTTPAddr+path, admin.TLS, passwords.admin)
	}
	must(t, grid.Stop())
	for _, n := range grid.Nodes {
		shown[n.LogFile] = readFile(t, "", n.LogFile)
	}
	for _, secret := range storedSecrets(t, node.Dir) {
		hex, _ := secret.MarshalText()
		for where, text := range shown {
			for _, form := range []string{string(hex), fmt.Sprint(secret), base64.RawStdEncoding.EncodeToString(secret[:30])} {
				if strings.Contains(text, form) {
					t.Errorf("%s has a secret", where)
				}
			}
		}
	}
}

// storedSecrets also checks that no other user may read the files that hold them.
func storedSecrets(t *testing.T, dir string) (secrets []datagram.Secret) {
	pattern := regexp.MustCompile(`"(?:current|next|retired)": ?"([0-9a-f]{64})"`)
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := os.Stat(path)
		must(t, err)
		for _, match := range pattern.FindAllStringSubmatch(readFile(t, "", path), -1) {
			var secret datagram.Secret
			must(t, secret.UnmarshalText([]byte(match[1])))
			if secrets = append(secrets, secret); info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
		}
		return nil
	}))
	if len(secrets) < 3 {
		t.Fatalf("found %d secrets in %s", len(secrets), dir)
	}
	return secrets
}

// No datagram carries an export's reads of a slot, so each would first cost a round trip in vain.
func TestAnExportKeepsToTCP(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	awaitTicket(t, plain, node.Addr)
	for i := range 100 {
		expect(t, plain, node.Addr, fmt.Sprint("SET k", i, " v"), "OK")
	}
	_, err := grid.Run(t.Context(), "export", filepath.Join(t.TempDir(), "export.jsonl"))
	must(t, err)
	_, page := get(t, node, "/metrics")
	if count := regexp.MustCompile(`(?m)^regrid_datagrams_total .*`).FindString(page); count != "regrid_datagrams_total 0" {
		t.Errorf("the node has %q", count)
	}
}
