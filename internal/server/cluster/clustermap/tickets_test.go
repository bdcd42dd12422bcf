package clustermap

import (
	"errors"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/release"
)

func TestTicketSecretsRotateWhenDueAndSurviveEncoding(t *testing.T) {
	m, err := Found([]Node{{ID: 1, Name: "a", Host: "h", ClientAddr: "a:1", PeerAddr: "a:2"}}, 1, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	began := time.Unix(1_800_000_000, 0)
	d := m.Edit()
	if d.RotateTicketSecrets(began); d.Tickets.Exist() {
		t.Fatal("a rotation has made secrets that nobody asked for")
	}
	if err := d.NewTicketSecrets(began, true); err != nil {
		t.Fatal(err)
	}
	first := d.Tickets
	if m, err = d.Finish(); err != nil || m.Tickets != first {
		t.Fatalf("the map has other secrets, or fails: %v", err)
	}
	for after, due := range map[time.Duration]bool{RotateAfter - time.Second: false, RotateAfter: true, -RotateAfter: true} {
		d = m.Edit()
		d.RotateTicketSecrets(began.Add(after))
		now := d.Tickets
		if rotated := now.Current == first.Next && now.Retired == first.Current && now.Next != first.Next; rotated != due || !due && now != first || !now.Guarded {
			t.Errorf("after %v, rotated is %v", after, rotated)
		}
	}
	d.Format = FormatOf(release.V7)
	if err := d.NewTicketSecrets(began, true); !errors.Is(err, ErrUpgrading) {
		t.Errorf("before the upgrade's finish: %v", err)
	}
}
