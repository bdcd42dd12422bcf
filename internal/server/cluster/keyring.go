package cluster

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

// mostTickets is how many GCM may seal under one key with random nonces. Each node keeps to its share.
const mostTickets = 1 << 32

// derivedKeys is the keyring that follows from a map and a node's users. It never changes, but for issued.
type derivedKeys struct {
	from *clustermap.Map
	// users is nil without credentials.
	users *acl.Users
	// passwords are the admin's, and former those of them that were last removed.
	passwords, former []acl.Hash
	keyring           *datagram.Keyring
	err               error
	// issued counts this process's tickets under the current secret.
	issued *atomic.Int64
}

// deriveKeys binds the map's secrets to the admin's passwords, which all nodes have and no data directory has.
// The map and the keys before may be nil. See journal/bugs/data-directory-opens-datagrams.md.
func deriveKeys(before *derivedKeys, m *clustermap.Map, users *acl.Users) *derivedKeys {
	keys := &derivedKeys{from: m, users: users, issued: new(atomic.Int64)}
	if users != nil {
		keys.passwords = users.PasswordsOf(acl.AdminRole)
	}
	if before != nil {
		keys.former = slices.DeleteFunc(slices.Clone(before.passwords), func(h acl.Hash) bool { return slices.Contains(keys.passwords, h) })
		if len(keys.former) == 0 {
			keys.former = before.former
		}
	}
	if m == nil || !m.Tickets.Suit(users != nil) {
		return keys
	}
	s := m.Tickets
	if before != nil && before.from != nil && before.from.Tickets.Current == s.Current {
		keys.issued = before.issued
	}
	if users == nil {
		keys.keyring, keys.err = datagram.NewKeyring(s.Current, s.Next, s.Retired)
		return keys
	}
	// Nodes of release 8 issue under the bare secrets. To forge such a ticket takes a login, and so a password or an older ticket's content.
	retired := slices.Concat(bound(keys.passwords, s.Retired), bound(keys.former, s.Current, s.Next, s.Retired), []datagram.Secret{s.Current, s.Next, s.Retired})
	keys.keyring, keys.err = datagram.KeyringOf(bound(keys.passwords, s.Current, s.Next), retired)
	return keys
}

func bound(passwords []acl.Hash, secrets ...datagram.Secret) (all []datagram.Secret) {
	for _, secret := range secrets {
		for _, password := range passwords {
			all = append(all, secret.BoundTo(password[:]))
		}
	}
	return all
}

// forTicket returns the keyring with which to issue one.
func (k *derivedKeys) forTicket() (*datagram.Keyring, error) {
	if k.issued.Add(1) > mostTickets/int64(max(len(k.from.Nodes), 1)) {
		return nil, errors.New("this node has issued as many under the present key as is safe")
	}
	return k.keyring, k.err
}
