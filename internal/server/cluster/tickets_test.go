package cluster

import (
	"testing"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

var someSecrets = clustermap.TicketSecrets{Current: datagram.Secret{1}, Next: datagram.Secret{2}, Retired: datagram.Secret{3}, Guarded: true}

func keysAfter(t *testing.T, before *derivedKeys, secrets clustermap.TicketSecrets, passwords ...string) *derivedKeys {
	roles := map[acl.Hash]*acl.User{}
	for _, password := range passwords {
		roles[acl.HashOf(password)] = acl.AdminRole
	}
	users, err := acl.NewUsers(nil, roles)
	if err != nil {
		t.Fatal(err)
	}
	m := new(clustermap.Map)
	m.Tickets = secrets
	return deriveKeys(before, m, users)
}

// fateOf says what one node makes of a ticket of another's.
func fateOf(t *testing.T, issuer, opener *datagram.Keyring) string {
	ticket, err := datagram.ParseTicket(issuer.Issue(datagram.Login{}))
	if err != nil {
		t.Fatal(err)
	}
	var r datagram.Request
	packet, _ := ticket.AppendRequest(nil, datagram.Stamp{}, datagram.Note{}, nil, 0)
	switch {
	case opener.OpenRequest(packet, &r) != nil:
		return "refused"
	case r.Retired:
		return "retired"
	}
	return "taken"
}

func TestTicketsFollowTheAdminsPasswords(t *testing.T) {
	bare, _ := datagram.NewKeyring(someSecrets.Current, someSecrets.Next, someSecrets.Retired)
	old := keysAfter(t, nil, someSecrets, "old")
	both := keysAfter(t, old, someSecrets, "old", "new")
	changed, restarted := keysAfter(t, both, someSecrets, "new"), keysAfter(t, nil, someSecrets, "new")
	for name, c := range map[string]struct {
		issuer, opener *datagram.Keyring
		want           string
	}{
		"the map alone":                {old.keyring, bare, "refused"},
		"one of the previous release":  {bare, old.keyring, "retired"},
		"after a password is added":    {old.keyring, both.keyring, "taken"},
		"before the old one is gone":   {changed.keyring, both.keyring, "taken"},
		"after it is gone":             {old.keyring, keysAfter(t, changed, someSecrets, "new").keyring, "retired"},
		"at a node that never knew it": {old.keyring, restarted.keyring, "refused"},
	} {
		if got := fateOf(t, c.issuer, c.opener); got != c.want {
			t.Errorf("%s: the ticket is %s", name, got)
		}
	}
}

func TestOneKeySealsOnlySoManyTickets(t *testing.T) {
	first := keysAfter(t, nil, someSecrets, "p")
	first.issued.Store(mostTickets - 1)
	same := keysAfter(t, first, someSecrets, "p")
	_, last := same.forTicket()
	_, over := same.forTicket()
	_, rotated := keysAfter(t, same, clustermap.TicketSecrets{Current: someSecrets.Next, Guarded: true}, "p").forTicket()
	if last != nil || over == nil || rotated != nil {
		t.Errorf("the last got %v, the next %v, and one under a new key %v", last, over, rotated)
	}
}
