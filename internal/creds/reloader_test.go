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
