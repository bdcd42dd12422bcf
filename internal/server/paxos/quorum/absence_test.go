package quorum

import (
	"math/bits"
	"testing"
)

func fiveVoters(d *Directory) (h Header) {
	for id := range NodeID(AbsenceVoters) {
		h.Members = append(h.Members, Member{Peer: d.Peer(id + 1), Roles: InBoth})
	}
	return h
}

// Every majority that a note leaves has one of any witnesses, and it rules out only a tied member with the absent.
func TestWitnessesMeetEveryMajority(t *testing.T) {
	var d Directory
	for tied := Places(1); tied < 8; tied++ {
		a := Absence{Away: 0b11000, Tied: tied, Proven: true}
		h, err := d.ParseHeader(new(fiveVoters(&d).WithAbsence(a)).Append(nil))
		if err != nil || h.Absence() != a {
			t.Fatalf("%+v is read as %+v, %v", a, h.Absence(), err)
		}
		for some := range AllPlaces + 1 {
			won, size := h.Majority(func(m *Member) bool { return some&(1<<(m.Peer.ID-1)) != 0 }), bits.OnesCount8(uint8(some))
			ruledOut := size == 3 && some&a.Away == a.Away && some&tied != 0
			if won != (size >= 3 && !ruledOut) {
				t.Errorf("under %+v, that %05b is a majority is %v", a, some, won)
			}
			if won && a.Witnessed(AllPlaces&^some) {
				t.Errorf("under %+v, the majority %05b has no witness", a, some)
			}
		}
	}
}

func TestRolesThatAreNoNoteAreMalformed(t *testing.T) {
	var d Directory
	for name, roles := range map[string][AbsenceVoters]Roles{
		"nobody away":   {InBoth | Tied, InBoth, InBoth, InBoth, InBoth},
		"a newcomer":    {InNew | Tied, InBoth | Tied, InBoth, InBoth | Away, InBoth | Away},
		"a learner":     {Away, InBoth | Tied, InBoth, InBoth, InBoth | Away},
		"partly proven": {InBoth | Proven, InBoth | Tied, InBoth, InBoth | Away, InBoth | Away},
		"unknown":       {InBoth | Proven<<1, InBoth | Tied, InBoth, InBoth | Away, InBoth | Away},
	} {
		h := fiveVoters(&d)
		for i := range roles {
			h.Members[i].Roles = roles[i]
		}
		if _, err := d.ParseHeader(h.Append(nil)); err == nil {
			t.Errorf("%s: it is accepted", name)
		}
	}
}
