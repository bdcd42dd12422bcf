package creds

import (
	"bytes"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
)

func TestReloaderTakesOnlyFilesThatAreWholeAndGood(t *testing.T) {
	dir, _ := create(t)
	old := passwordIn(t, dir, WriterFile)
	var log bytes.Buffer
	k, err := NewReloader(dir, slog.New(slog.NewTextHandler(&log, nil)))
	must(t, err)
	write := func(text string, looks int) {
		must(t, os.WriteFile(filepath.Join(dir, WriterFile), []byte(text), 0o600))
		for range looks {
			k.look()
		}
	}
	roleOf := func(password string) *acl.User { return k.Users().Users().Authenticate("", acl.HashOf(password)) }
	write("ha", 1)
	if roleOf("ha") != nil {
		t.Error("half of a password was taken")
	}
	write("", 5)
	if roleOf(old) != acl.WriterRole || k.Refusal() == nil || strings.Count(log.String(), "is empty") != 1 {
		t.Errorf("after an empty file: %v\n%s", k.Refusal(), &log)
	}
	write("half and half", 5)
	if roleOf("half and half") != acl.WriterRole || roleOf(old) != nil ||
		k.Refusal() != nil || strings.Count(log.String(), "reloaded") != 1 {
		t.Errorf("after a good file: %v\n%s", k.Refusal(), &log)
	}
}

func TestALinkToNothingIsABadFileAndNoAbsentOne(t *testing.T) {
	for _, name := range []string{UsersFile, MetricsFile} {
		dir, _ := create(t)
		must(t, os.RemoveAll(filepath.Join(dir, name)))
		_, err := Load(dir)
		must(t, err)
		must(t, os.Symlink("unmounted", filepath.Join(dir, name)))
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestADamagedAuthorityBesideASoundOneIsRefused(t *testing.T) {
	dir, _ := create(t)
	read, err := os.ReadFile(filepath.Join(dir, CAFile))
	must(t, err)
	sound := string(read)
	load := func(text string) error {
		must(t, os.WriteFile(filepath.Join(dir, CAFile), []byte(text), 0o600))
		_, err := Load(dir)
		return err
	}
	must(t, load("# the old\n"+sound+"# the new\n"+sound))
	for name, damaged := range map[string]string{
		"no end": sound[:200] + "\n", "no start": sound[200:],
		"no base64": strings.Replace(sound, "MII", "M?I", 1), "no certificate": strings.Replace(sound, "MII", "AAA", 1),
	} {
		if load(sound+damaged) == nil || load(damaged+sound) == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
}

func TestExpiry(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	lasting := func(from, to time.Duration) *x509.Certificate {
		return &x509.Certificate{NotBefore: now.Add(from * day), NotAfter: now.Add(to * day)}
	}
	type chain = []*x509.Certificate
	for name, c := range map[string]struct {
		chains []chain
		file   string
		near   bool
	}{
		"far":                 {[]chain{{lasting(-300, 31), lasting(-300, 900)}}, nodeCertFile, false},
		"near":                {[]chain{{lasting(-300, 29), lasting(-300, 900)}}, nodeCertFile, true},
		"short-lived":         {[]chain{{lasting(-2, 1), lasting(-300, 900)}}, nodeCertFile, false},
		"authority":           {[]chain{{lasting(-1, 900), lasting(-900, 5)}}, CAFile, true},
		"authority, extended": {[]chain{{lasting(-1, 900), lasting(-1, 800)}, {lasting(-1, 900), lasting(-900, 5)}}, CAFile, false},
	} {
		if e := expiryOf(c.chains); e.File != c.file || e.Near() != c.near {
			t.Errorf("%s: %+v", name, e)
		}
	}
}
