package clustermap

import (
	"errors"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/server/release"
)

// ErrUpgrading refuses a setting that a node of the previous release would drop from the map.
var ErrUpgrading = errors.New("finish the upgrade first: regrid upgrade finish")

// RotateAfter is how long tickets are issued under one secret. They work for as long again.
const RotateAfter = 12 * time.Hour

// TicketSecrets yield the keys under which clients' tickets for datagrams are sealed.
type TicketSecrets struct {
	// Next is spread a whole period before its use, so that every node opens what any other has issued.
	Current datagram.Secret `json:"current"`
	Next    datagram.Secret `json:"next"`
	Retired datagram.Secret `json:"retired"`
	// Since is the Unix time at which Current became so.
	Since int64 `json:"since"`
	// Guarded says that they were drawn while the nodes had credentials. Otherwise anyone may have fetched the map.
	Guarded bool `json:"guarded,omitempty"`
}

// Exist is false until a client has first asked for a ticket.
func (s TicketSecrets) Exist() bool { return s != TicketSecrets{} }

// Suit reports whether they are for nodes with credentials, or for those without.
func (s TicketSecrets) Suit(guarded bool) bool { return s.Exist() && s.Guarded == guarded }

// Due reports whether they are to be rotated. That also holds if the clock that dated them was far ahead.
func (s TicketSecrets) Due(now time.Time) bool {
	return s.Exist() && now.Sub(time.Unix(s.Since, 0)).Abs() >= RotateAfter
}

// NewTicketSecrets draws all three, so that no earlier ticket works.
func (d *Editor) NewTicketSecrets(now time.Time, guarded bool) error {
	if d.Version() < release.V8 {
		return ErrUpgrading
	}
	d.Tickets = TicketSecrets{Current: datagram.NewSecret(), Next: datagram.NewSecret(), Retired: datagram.NewSecret(), Since: now.Unix(), Guarded: guarded}
	return nil
}

// RotateTicketSecrets does so if that is due.
func (d *Editor) RotateTicketSecrets(now time.Time) {
	if old := d.Tickets; old.Due(now) {
		d.Tickets = TicketSecrets{Current: old.Next, Next: datagram.NewSecret(), Retired: old.Current, Since: now.Unix(), Guarded: old.Guarded}
	}
}
