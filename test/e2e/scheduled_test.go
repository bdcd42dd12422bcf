package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
)

func freeAddr(t *testing.T) string {
	port, reservation, err := local.ReservePorts(1)
	must(t, err)
	t.Cleanup(reservation.Release)
	return fmt.Sprint("127.0.0.1:", port)
}

// background runs a program until the test ends, or kill is called. If the test fails, it shows the output.
func background(t *testing.T, env []string, program string, args ...string) (kill func()) {
	var output strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), &output, &output
	must(t, cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	t.Cleanup(func() {
		if kill(); t.Failed() {
			t.Logf("%s said:\n%s", program, &output)
		}
	})
	return kill
}

// startBackupUnit runs the command of regrid-backup.service, with the variables of backup.env and then those given.
func startBackupUnit(t *testing.T, variables []string, flags ...string) (kill func()) {
	settings := readFile(t, "../../deploy", "backup.env")
	value := func(text, name string) string {
		return regexp.MustCompile(`(?m)^` + name + `=(.*)`).FindStringSubmatch(text)[1]
	}
	command := os.Expand(value(readFile(t, "../../deploy", "regrid-backup.service"), "ExecStart"), func(name string) string { return value(settings, name) })
	env := append(regexp.MustCompile(`(?m)^\w+=.*`).FindAllString(settings, -1), variables...)
	return background(t, env, binary, append(strings.Fields(command)[1:], flags...)...)
}

func TestScheduledBackupsOutlastAnOutageAndANewCluster(t *testing.T) {
	t.Parallel()
	allCreds, passwords, writer := makeCreds(t)
	writer.Password = passwords.writer
	ownCreds, dir, metrics := t.TempDir(), t.TempDir(), freeAddr(t)
	for _, file := range []string{creds.CAFile, creds.ReaderFile} {
		writeFile(t, ownCreds, file, readFile(t, allCreds, file))
	}
	old, anew := found(t, local.Options{Nodes: 1, Creds: allCreds}, "--retry-window", "4s"), layOut(t, local.Options{Nodes: 1, Creds: allCreds})
	expect(t, writer, old.Nodes[0].Addr, "SET ride airport", "OK")
	env := []string{"REGRID_BACKUPS=" + dir, "REGRID_CREDS=" + ownCreds, "REGRID_HTTP=" + metrics, "REGRID_ADDR=" + old.Nodes[0].Addr + "," + anew.Nodes[0].Addr}
	list := func() []string {
		out, _ := regrid(t, env, "backup", "list")
		return regexp.MustCompile(`(?m)^regrid-\S+`).FindAllString(out, -1)
	}
	failures := func() string {
		_, text := fetch(t, "http://"+metrics+"/metrics", nil, "")
		return regexp.MustCompile(`(?m)^regrid_backup_failures_total .*`).FindString(text)
	}

	first, err := regrid(t, env, "backup", "now")
	must(t, err)
	kill := startBackupUnit(t, env, "--every", "1s", "--keep", "2", "--keep-days", "0")
	eventually(t, "two backups have displaced the first", func() bool { names := list(); return len(names) == 2 && !strings.Contains(first, names[1]) })

	before := failures()
	old.Nodes[0].Kill()
	eventually(t, "a failure is counted", func() bool { return failures() != before })
	good := list()
	must(t, anew.Start(t.Context()))
	must(t, anew.Init(t.Context()))
	eventually(t, "the new cluster has two backups too", func() bool { return len(list()) == 4 })
	kill()
	if names := list(); len(good) != 2 || !slices.Equal(names[len(names)-2:], good) {
		t.Fatalf("%q have become %q", good, names)
	}

	if out, err := regrid(t, nil, "import", "--creds", allCreds, "--addr", anew.Nodes[0].Addr, filepath.Join(dir, good[0])); err != nil {
		t.Fatal(out)
	}
	expect(t, writer, anew.Nodes[0].Addr, "GET ride", "airport")
	if out, _ := regrid(t, env, "backup", "cat", good[1]); out != readFile(t, dir, good[1]) {
		t.Errorf("cat gave %q", out)
	}
	if out, err := regrid(t, env, "backup", "delete", good[1]); err != nil || slices.Contains(list(), good[1]) {
		t.Errorf("delete gave %v: %s", err, out)
	}
}

func TestBackupRefusesBadInput(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	writeFile(t, dir, "notes", "")
	for args, want := range map[string]string{
		"schedule --keep 0":                   "--keep must be at least 1",
		"schedule --every 0s":                 "--every at least 1s",
		"schedule --backups " + dir + "/typo": "no such file or directory",
		"delete notes":                        "is not the name of a backup",
	} {
		if out, err := regrid(t, []string{"REGRID_BACKUPS=" + dir}, strings.Fields("backup "+args)...); err == nil || !strings.Contains(out, want) {
			t.Errorf("%s gave %v: %s", args, err, out)
		}
	}
}
