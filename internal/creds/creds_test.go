package creds

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/regrid/regrid/internal/acl"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func create(t *testing.T, hosts ...string) (string, *Bundle) {
	t.Helper()
	dir := t.TempDir()
	must(t, Create(dir, hosts))
	bundle, err := Load(dir)
	must(t, err)
	return dir, bundle
}

func TestPasswordSelectsRole(t *testing.T) {
	dir, _ := create(t)
	must(t, os.WriteFile(filepath.Join(dir, WriterFile), []byte("\nnew one \r\n \t\r\n\ufeffold\rolder#1"), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, ReaderFile), []byte("#alone\n\n"), 0o600))
	bundle, err := Load(dir)
	must(t, err)
	if first, err := ReadPassword(filepath.Join(dir, WriterFile)); first != "new one" {
		t.Errorf("a client would use %q, %v", first, err)
	}
	admin := passwordIn(t, dir, AdminFile)
	for password, want := range map[string]*acl.User{
		"#alone": acl.ReaderRole, "new one": acl.WriterRole, "old": acl.WriterRole, "older#1": acl.WriterRole, admin: acl.AdminRole,
		passwordIn(t, dir, MetricsFile): acl.MetricsRole, "": nil, admin[1:]: nil, admin + " ": nil,
	} {
		if got := bundle.Users.Authenticate("admin", acl.HashOf(password)); got != want {
			t.Errorf("password %q gives %v, want %v", password, got, want)
		}
	}
}

func passwordIn(t *testing.T, dir, file string) string {
	password, err := ReadPassword(filepath.Join(dir, file))
	must(t, err)
	return password
}

func TestDirectoryOfTheLastReleaseLoads(t *testing.T) {
	dir, _ := create(t)
	must(t, os.Remove(filepath.Join(dir, MetricsFile)))
	_, err := Load(dir)
	must(t, err)
}

func TestSecretsArePrivateAndNeverOverwritten(t *testing.T) {
	dir, _ := create(t)
	for _, file := range []string{caKeyFile, nodeKeyFile, ReaderFile, WriterFile, AdminFile, MetricsFile} {
		info, err := os.Stat(filepath.Join(dir, file))
		must(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", file, info.Mode())
		}
	}
	if Create(dir, nil) == nil {
		t.Error("a second Create succeeded")
	}
}

func TestRenewChangesOnlyTheHosts(t *testing.T) {
	dir, old := create(t, "a.example.com")
	must(t, Renew(dir, []string{"*.grid.example.com", "192.0.2.7"}))
	renewed, err := Load(dir)
	must(t, err)
	for host, valid := range map[string]bool{"n1.grid.example.com": true, "192.0.2.7": true, "localhost": true, "a.example.com": false} {
		if err := renewed.node.Leaf.VerifyHostname(host); (err == nil) != valid {
			t.Errorf("%s: %v", host, err)
		}
	}
	if !reflect.DeepEqual(renewed.Users, old.Users) || !renewed.authority.Equal(old.authority) {
		t.Error("the passwords or the authority changed")
	}
}

func TestRenewKeepsTheHostsUnlessToldOthers(t *testing.T) {
	dir, old := create(t, "a.example.com", "192.0.2.7")
	must(t, Renew(dir, nil))
	renewed, err := Load(dir)
	must(t, err)
	must(t, renewed.node.Leaf.VerifyHostname("a.example.com"))
	must(t, renewed.node.Leaf.VerifyHostname("192.0.2.7"))
	if renewed.node.Leaf.Equal(old.node.Leaf) {
		t.Error("the certificate is the old one")
	}
}

func TestRenewFindsItsAuthorityAmongSeveral(t *testing.T) {
	dir, own := create(t)
	other, _ := create(t)
	first, err := os.ReadFile(filepath.Join(other, CAFile))
	must(t, err)
	second, err := os.ReadFile(filepath.Join(dir, CAFile))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, CAFile), append(first, second...), 0o600))
	must(t, Renew(dir, nil))
	renewed, err := Load(dir)
	must(t, err)
	if issuer := renewed.node.Leaf.Issuer.String(); issuer != own.node.Leaf.Issuer.String() {
		t.Errorf("it is issued by %s", issuer)
	}
	must(t, os.WriteFile(filepath.Join(dir, CAFile), first, 0o600))
	if Renew(dir, nil) == nil {
		t.Error("it was renewed without its authority")
	}
}

func TestFilesSavedOnWindows(t *testing.T) {
	for _, encoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		dir, _ := create(t)
		must(t, os.WriteFile(filepath.Join(dir, UsersFile), []byte("user a on >é ~a:* +@all\nuser b on >b +get\n"), 0o600))
		old, err := Load(dir)
		must(t, err)
		for _, file := range []string{CAFile, nodeCertFile, nodeKeyFile, AdminFile, UsersFile} {
			text, err := os.ReadFile(filepath.Join(dir, file))
			must(t, err)
			text, err = encoding.NewEncoder().Bytes(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")))
			must(t, err)
			must(t, os.WriteFile(filepath.Join(dir, file), text, 0o600))
		}
		if bundle, err := Load(dir); err != nil || !reflect.DeepEqual(bundle.Users, old.Users) {
			t.Errorf("%v: %+v, %v", encoding, bundle, err)
		}
	}
}

func TestBadHostWritesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "creds")
	for _, host := range []string{"example.com:7400", "10.0.0.256", "10.0.0.0/24"} {
		if Create(dir, []string{host}) == nil {
			t.Errorf("%s was accepted", host)
		}
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("the directory was made")
	}
}

func TestLoadRefusesBrokenDirectories(t *testing.T) {
	otherDir, _ := create(t)
	otherCA, err := os.ReadFile(filepath.Join(otherDir, CAFile))
	must(t, err)
	for want, files := range map[string]map[string]string{
		"is empty":                     {AdminFile: "\n"},
		"same password":                {AdminFile: "secret", ReaderFile: "other\nsecret\n"},
		"line 1 of":                    {AdminFile: "# the admin\nsecret\n"},
		"line 3 of":                    {AdminFile: "new\r\n\r\nold # until May\r\n"},
		"line 2 of":                    {AdminFile: "\nsecret # until May"},
		"line 4 of":                    {AdminFile: "new\n\n\n//old\n"},
		"a heading":                    {AdminFile: "Admin passwords:\nsecret\n"},
		"more than 64":                 {AdminFile: strings.Repeat("a\n", 65)},
		"U+200B":                       {WriterFile: "secret\u200b"},
		"U+0000":                       {WriterFile: "s\x00e\x00"},
		"U+FFFD":                       {UsersFile: "user a on >caf\xe9"},
		"users.acl is empty":           {UsersFile: " \n"},
		"users.acl: line 2":            {UsersFile: "\nuser a on secret"},
		"has a password of role:admin": {AdminFile: "secret", UsersFile: "user a on >secret"},
		"no PEM":                       {CAFile: "text"},
		"unknown authority":            {CAFile: string(otherCA)},
	} {
		dir, _ := create(t)
		for file, text := range files {
			must(t, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
		}
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestRenewKeepsTheOwnerOfTheFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write another user's files")
	}
	const user, group = 65532, 65533
	dir, _ := create(t)
	files := []string{filepath.Join(dir, nodeKeyFile), filepath.Join(dir, nodeCertFile)}
	for _, file := range files {
		must(t, os.Chown(file, user, group))
	}
	must(t, Renew(dir, nil))
	for _, file := range files {
		info, err := os.Stat(file)
		must(t, err)
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != user || owner.Gid != group {
			t.Errorf("%s belongs to %d:%d", file, owner.Uid, owner.Gid)
		}
	}
}

func TestRenewByTheFilesOwnerKeepsTheirGroup(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can become another user")
	}
	const user, group = 65532, 65533
	dir, _ := create(t)
	t.Chdir(dir) // The user need not be able to reach it.
	files, err := filepath.Glob("*")
	must(t, err)
	for _, file := range append(files, ".") {
		must(t, os.Chown(file, user, group))
	}
	groups, err := syscall.Getgroups()
	must(t, err)
	must(t, syscall.Setgroups([]int{group}))
	must(t, syscall.Seteuid(user))
	must(t, errors.Join(Renew(".", nil), syscall.Seteuid(0), syscall.Setgroups(groups)))
	info, err := os.Stat(nodeKeyFile)
	must(t, err)
	if got := info.Sys().(*syscall.Stat_t).Gid; got != group {
		t.Errorf("the key has group %d", got)
	}
}
