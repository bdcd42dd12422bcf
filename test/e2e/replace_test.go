package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/server/release"
)

func TestAReplaceMakesAPrefixEqualToItsBackup(t *testing.T) {
	t.Parallel()
	grid := foundBriefly(t, local.Options{Nodes: 1})
	addr, file := grid.Nodes[0].Addr, filepath.Join(t.TempDir(), "backup.jsonl")
	run := func(commands ...string) {
		t.Helper()
		for _, command := range commands {
			if reply, err := plain.Do(t.Context(), addr, strings.Fields(command)...); err != nil {
				t.Fatalf("%.60s: %v, %v", command, reply, err)
			}
		}
	}
	run("SET p:{t}supply 90", "SET p:{t}rider1 in", "HSET p:hash a 1", "SET p:brief old PXAT 4102444800000", "SET q:kept old",
		"LEASE.ACQUIRE {u}lease me 3600000", "REG.SET p:{u}bound old BOUND {u}lease 1")
	runBackup(t, grid, "exported 7 ", "export", file)
	text, err := os.ReadFile(file)
	must(t, err)
	var edited strings.Builder
	for line := range strings.Lines(string(text)) {
		if strings.Contains(line, "p:brief") {
			line = `{"key":"p:brief","version":1,"value":"old","expires_unix_ms":1700000000000}` + "\n"
		}
		edited.WriteString(line)
	}
	must(t, os.WriteFile(file, []byte(edited.String()), 0o600))

	run("SET p:{t}supply 40", "HSET p:hash b 2", "SET p:brief new", "SET q:kept new", "SET q:later 1",
		"DEL {u}lease", "LEASE.ACQUIRE {u}lease you 3600000", "SET p:{u}bound new",
		"LEASE.ACQUIRE p:lease me 3600000", "LEASE.ACQUIRE p:wordy "+strings.Repeat("m", 100_000)+" 3600000", "SET "+lines.Of("p:lease")+" .ticket1",
		"RPUSH p:list a", "SETBIT p:large 4000000 1")
	const riders = 2500 // They take more than a page.
	run(fmt.Sprintf("SET p:{t}rider%d in", riders+1))
	for i := 2; i <= riders; i += 50 {
		command := "MSET"
		for j := i; j < min(i+50, riders+1); j++ {
			command += fmt.Sprintf(" p:{t}rider%d in", j)
		}
		run(command)
	}
	args := []string{"--addr", addr, "--prefix", "p:", file}
	runImport(t, nil, append(args, "--overwrite"), false, "2502 keys in the cluster are not in the backup", "nothing was imported")
	expect(t, plain, addr, "GET p:{t}supply", "40")
	expect(t, plain, addr, "REG.FLOOR p:{t}supply", "0")

	for _, deleted := range [][]string{{"deleted 2502 ", "left out 1 ", "deleted 1 that the cluster had"}, {"deleted 0 ", "left out 1 "}} {
		runImport(t, nil, append(args, "--replace"), true, deleted...)
		for command, want := range map[string]string{
			"GET p:{t}supply": "90", "GET p:{t}rider1": "in", "HLEN p:hash": "1", "EXISTS p:brief p:{u}bound p:list p:large p:{t}rider2": "0",
			"EXISTS p:lease p:wordy " + lines.Of("p:lease"): "3", "GET q:kept": "new", "DBSIZE": "9",
		} {
			expect(t, plain, addr, command, want)
		}
	}
}

func TestNothingIsDeletedOnTheWordOfAnIncompleteFile(t *testing.T) {
	t.Parallel()
	dir, passwords, admin := makeCreds(t)
	admin.Password = passwords.admin
	password := strings.Repeat("p", 32)
	writeFile(t, dir, "users.acl", fmt.Sprintf("user half on >%s ~p:[^b]* %%W~* +@all\n", password))
	addr := found(t, local.Options{Nodes: 1, Creds: dir}).Nodes[0].Addr
	asAdmin, files := []string{"--addr", addr, "--creds", dir}, t.TempDir()
	asHalf, env := append([]string{"--user", "half"}, asAdmin...), []string{"REGRID_PASSWORD=" + password}
	export := func(env, as []string, name string, more ...string) string {
		path := filepath.Join(files, name)
		if out, err := regrid(t, env, append(append([]string{"export", path}, as...), more...)...); err != nil {
			t.Fatal(err, out)
		}
		return path
	}
	expect(t, admin, addr, "SET p:a 1", "OK")
	expect(t, admin, addr, "SET p:b 1", "OK")
	whole, filtered := export(nil, asAdmin, "whole"), export(env, asHalf, "filtered", "--prefix", "p:")
	text, err := os.ReadFile(whole)
	must(t, err)
	all := strings.SplitAfter(string(text), "\n")
	writeFile(t, files, "cut", all[0]+all[1])
	writeFile(t, files, "holed", all[0]+all[1]+all[3])
	text, err = os.ReadFile(filtered)
	must(t, err)
	asRelease7 := strings.NewReplacer(`"format_version":7`, `"format_version":5`, `,"filtered":true`, "")
	writeFile(t, files, "earlier", asRelease7.Replace(string(text)))
	expect(t, admin, addr, "SET p:c 1", "OK")

	for want, args := range map[string][]string{
		"cut short":            {"--prefix", "p:", filepath.Join(files, "cut")},
		"but the file has 1":   {"--prefix", "p:", filepath.Join(files, "holed")},
		"takes no --partial":   {"--prefix", "p:", "--partial", filepath.Join(files, "cut")},
		"not allowed to read":  {filtered},
		"so it cannot replace": {"--unfiltered", filtered},
		"does not say whether": {filepath.Join(files, "earlier")},
		"needs a --prefix":     {whole},
		"selects none":         {"--prefix", "p:c", whole},
		"one prefix at a time": {"--prefix", "p:a", "--prefix", "p:c", whole},
		"only with":            {"--prefix", "p:", "--keep-others", whole},
	} {
		runImport(t, nil, append(append(args, "--replace"), asAdmin...), false, want)
	}
	runImport(t, env, append(asHalf, "--replace", "--prefix", "p:", whole), false, "must be allowed to read all")
	runImport(t, env, append(asHalf, "--overwrite", "--unfiltered", "--prefix", "p:", whole), false, "must be allowed to read all")
	expect(t, admin, addr, "DBSIZE", "3")
	runImport(t, nil, append(asAdmin, "--replace", "--unfiltered", filepath.Join(files, "earlier")), true, "deleted 2 ")
}

func TestAReplaceDeletesNoBoundKeyThatItCannotPutBack(t *testing.T) {
	t.Parallel()
	dir, passwords, admin := makeCreds(t)
	admin.Password = passwords.admin
	password := strings.Repeat("p", 32)
	writeFile(t, dir, "users.acl", fmt.Sprintf("user team on >%s %%R~p:* +@all\n", password))
	addr := foundBriefly(t, local.Options{Nodes: 1, Creds: dir}).Nodes[0].Addr
	asAdmin := []string{"--addr", addr, "--creds", dir, "--prefix", "p:", filepath.Join(t.TempDir(), "backup.jsonl")}
	for _, tag := range []string{"{same}", "{changed}", "{ended}", "{unbound}"} {
		say(t, admin, addr, "LEASE.ACQUIRE "+tag+" me 3600000")
		say(t, admin, addr, "REG.SET p:"+tag+" old BOUND "+tag+" 1")
	}
	if out, err := regrid(t, []string{"REGRID_PASSWORD=" + password}, append([]string{"export", "--user", "team"}, asAdmin...)...); err != nil {
		t.Fatal(err, out)
	}
	for _, command := range []string{"SET p:{changed} new KEEPTTL", "DEL {ended}", "SET p:{ended} new", "SET p:{unbound} new"} {
		say(t, admin, addr, command)
	}
	runImport(t, nil, append(asAdmin, "--replace"), false, "restored 2 ", "left out 2 ", "deleted 1 that the cluster had", `1 bound keys, such as "p:{unbound}"`)
	for key, want := range map[string]string{"p:{same}": "old", "p:{changed}": "old", "p:{ended}": "nil", "p:{unbound}": "new"} {
		expect(t, admin, addr, "GET "+key, want)
	}
	expect(t, admin, addr, "DEL {changed}", "1")
	expect(t, admin, addr, "GET p:{changed}", "nil")
}

func TestRelease7CannotSayWhatAUserMayRead(t *testing.T) {
	t.Parallel()
	dir, passwords, admin := makeCreds(t)
	admin.Password = passwords.admin
	password := strings.Repeat("p", 32)
	writeFile(t, dir, "users.acl", fmt.Sprintf("user team on >%s ~p:* %%W~* +@all\n", password))
	addr := found(t, local.Options{Nodes: 1, Creds: dir, Binary: previous.Binary(t, release.V7)}).Nodes[0].Addr
	asAdmin := []string{"--addr", addr, "--creds", dir, "--prefix", "p:", filepath.Join(t.TempDir(), "backup.jsonl")}
	asTeam, env := append([]string{"--user", "team"}, asAdmin...), []string{"REGRID_PASSWORD=" + password}
	expect(t, admin, addr, "SET p:a 1", "OK")
	if out, err := regrid(t, nil, append([]string{"export"}, asAdmin...)...); err != nil {
		t.Fatal(err, out)
	}
	expect(t, admin, addr, "SET p:b 1", "OK")
	runImport(t, nil, append(asAdmin, "--replace"), false, "does not say whether")
	runImport(t, nil, append(asAdmin, "--overwrite"), false, "1 keys in the cluster are not in the backup")
	runImport(t, env, append(asTeam, "--overwrite"), false, "cannot say whether", "nothing was imported")
	runImport(t, env, append(asTeam, "--overwrite", "--unfiltered"), false, "1 keys in the cluster are not in the backup")
}
