package acl

import "testing"

func TestADashAtTheEndOfAClassGrantsOnlyItself(t *testing.T) {
	u := fixedUser("pay", "~pay[_-]* +@all")
	if !u.MayUse([]byte("pay-7"), Read) || u.MayUse([]byte("pay^"), Read) {
		t.Error("the dash was read as a range")
	}
}
