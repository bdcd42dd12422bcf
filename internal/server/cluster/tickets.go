package cluster

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// rotationLook is how often a node looks whether the secrets are due.
	rotationLook = time.Minute
	// firstTicketWait keeps CLIENT TICKET within the second in which every command is answered.
	firstTicketWait = 800 * time.Millisecond
)

// TicketKeys keeps the keys of clients' tickets for datagrams, whose secrets are in the map. It is safe for concurrent use.
type TicketKeys struct {
	agent   *Agent
	derived atomic.Pointer[derivedKeys]
	making  singleflight.Group
}

type derivedKeys struct {
	from    *clustermap.Map
	keyring *datagram.Keyring
	err     error
}

// TicketKeys returns the cluster's.
func (a *Agent) TicketKeys() *TicketKeys { return &a.tickets }

// Keyring returns nil while there is none.
func (k *TicketKeys) Keyring() *datagram.Keyring { return k.current().keyring }

func (k *TicketKeys) current() *derivedKeys {
	m, keys := k.agent.currentMap(), k.derived.Load()
	if keys != nil && keys.from == m {
		return keys
	}
	keys = &derivedKeys{from: m}
	if m != nil && k.suit(m.Tickets) {
		keys.keyring, keys.err = datagram.NewKeyring(m.Tickets.Current, m.Tickets.Next, m.Tickets.Retired)
	}
	k.derived.Store(keys)
	return keys
}

func (k *TicketKeys) suit(secrets clustermap.TicketSecrets) bool {
	return secrets.Suit(k.agent.config.HasCreds)
}

func (k *TicketKeys) draw(d *clustermap.Editor) error {
	return d.NewTicketSecrets(time.Now(), k.agent.config.HasCreds)
}

// MakeKeyring first puts secrets into the map, if it has none that suit.
func (k *TicketKeys) MakeKeyring(ctx context.Context) (*datagram.Keyring, error) {
	switch keys := k.current(); {
	case keys.from == nil:
		return nil, errNotFounded
	case k.suit(keys.from.Tickets):
		return keys.keyring, keys.err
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
		return keys.keyring, keys.err
	}
	if err == nil {
		err = errMapChanged
	}
	return nil, err
}

// rotate has the steward replace the oldest secret whenever that is due.
func (k *TicketKeys) rotate(ctx context.Context) {
	a := k.agent
	for wait.For(ctx, rotationLook) {
		if m := a.currentMap(); m == nil || !m.Tickets.Due(time.Now()) || !a.isSteward(ctx, m) {
			continue
		}
		err := a.edit(ctx, func(d *clustermap.Editor) error {
			d.RotateTicketSecrets(time.Now())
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
