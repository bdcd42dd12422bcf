package cluster

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// rotationLook is how often a node looks whether the secrets are due. It does so each firstLook at its start, and while they lie open.
	rotationLook, firstLook = time.Minute, 250 * time.Millisecond
	// firstTicketWait keeps CLIENT TICKET within the second in which every command is answered.
	firstTicketWait = 800 * time.Millisecond
)

// TicketKeys keeps the keys of clients' tickets for datagrams, whose secrets are in the map. It is safe for concurrent use.
type TicketKeys struct {
	agent   *Agent
	derived atomic.Pointer[derivedKeys]
	making  singleflight.Group
}

// TicketKeys returns the cluster's.
func (a *Agent) TicketKeys() *TicketKeys { return &a.tickets }

// Keyring returns nil while there is none.
func (k *TicketKeys) Keyring() *datagram.Keyring { return k.current().keyring }

func (k *TicketKeys) current() *derivedKeys {
	var users *acl.Users
	if k.guarded() {
		users = k.agent.config.Users.Users()
	}
	m, keys := k.agent.currentMap(), k.derived.Load()
	if keys != nil && keys.from == m && keys.users == users {
		return keys
	}
	keys = deriveKeys(keys, m, users)
	k.derived.Store(keys)
	return keys
}

func (k *TicketKeys) guarded() bool { return k.agent.config.Users != nil }

func (k *TicketKeys) suit(secrets clustermap.TicketSecrets) bool { return secrets.Suit(k.guarded()) }

func (k *TicketKeys) draw(d *clustermap.Editor) error {
	return d.NewTicketSecrets(time.Now(), k.guarded())
}

// MakeKeyring is for one ticket. It first puts secrets into the map, if it has none that suit.
func (k *TicketKeys) MakeKeyring(ctx context.Context) (*datagram.Keyring, error) {
	switch keys := k.current(); {
	case keys.from == nil:
		return nil, errNotFounded
	case k.suit(keys.from.Tickets):
		return keys.forTicket()
	case keys.from.Version() < release.V8:
		return nil, clustermap.ErrUpgrading
	}
	_, err, _ := k.making.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), firstTicketWait)
		defer cancel()
		return nil, k.agent.edit(ctx, func(d *clustermap.Editor) error {
			if k.suit(d.Tickets) {
				return nil
			}
			return k.draw(d)
		})
	})
	if keys := k.current(); k.suit(keys.from.Tickets) {
		return keys.forTicket()
	}
	if err == nil {
		err = errMapChanged
	}
	return nil, err
}

// areExposed reports whether secrets that were drawn with credentials are now in a map that anyone can fetch.
func (k *TicketKeys) areExposed(secrets clustermap.TicketSecrets) bool {
	return secrets.Guarded && !k.guarded()
}

// rotate has the steward replace the oldest secret whenever that is due, and drop all that are exposed.
func (k *TicketKeys) rotate(ctx context.Context) {
	a := k.agent
	for pause := firstLook; wait.For(ctx, pause); {
		m := a.currentMap()
		if pause = min(2*pause, rotationLook); m == nil {
			continue
		}
		exposed := k.areExposed(m.Tickets)
		if exposed {
			pause = firstLook
		}
		if !exposed && !m.Tickets.Due(time.Now()) || !a.isSteward(ctx, m) {
			continue
		}
		err := a.edit(ctx, func(d *clustermap.Editor) error {
			if d.RotateTicketSecrets(time.Now()); k.areExposed(d.Tickets) {
				d.Tickets = clustermap.TicketSecrets{}
			}
			return nil
		})
		if err != nil {
			a.config.Log.Debug("the keys of tickets must wait for their rotation", "error", err)
		}
	}
}

// replace ends all tickets, and names the nodes that have yet to store the change.
func (k *TicketKeys) replace(ctx context.Context, _ None) (lacking []string, err error) {
	a := k.agent
	if err := a.edit(ctx, k.draw); err != nil {
		return nil, err
	}
	return a.storeEverywhere(ctx, a.currentMap()), nil
}
