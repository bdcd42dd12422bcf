package bar

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func sharesAKey(a, b *Ticket[int]) bool {
	return slices.ContainsFunc(a.keys, func(k key) bool { return slices.Contains(b.keys, k) })
}

// Commands join and end in a random order. Each that begins is compared with all earlier ones.
func TestCommandsBeginOnlyAfterThoseThatTheyMustFollowAndAllDoBegin(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		var l Lines[int]
		var all, telling []*Ticket[int]
		var manners []Manner
		begun := map[*Ticket[int]]bool{}
		begin := func(own *Ticket[int]) {
			for i, earlier := range all[:own.Owner] {
				both := []Manner{manners[i], manners[own.Owner]}
				ordered := sharesAKey(earlier, own) || earlier.slot() == own.slot() && (slices.Contains(both, Fences) || !slices.Contains(both, Passes))
				unread := own.Role.Has(Destroys) && slices.Contains(telling, earlier) && sharesAKey(earlier, own) && !earlier.Like.is(own.Like)
				if ordered && !begun[earlier] || unread {
					t.Fatalf("seed %d: %d has passed %d", seed, own.Owner, i)
				}
			}
			if begun[own] = true; own.Role.Has(Tells) {
				telling = append(telling, own)
			}
		}
		for len(all) < 40 || len(telling) > 0 {
			if len(telling) > 0 && (len(all) == 40 || random.IntN(4) == 0) {
				i := random.IntN(len(telling))
				ended := telling[i]
				telling = slices.Delete(telling, i, i+1)
				for _, freed := range l.End(ended, nil) {
					begin(freed)
				}
				continue
			}
			own := randomTicket(random)
			own.Owner, all, manners = len(all), append(all, own), append(manners, own.Manner)
			if l.Join(own) {
				begin(own)
			}
		}
		if len(begun) < len(all) || !l.Empty() || len(l.manners) > 0 {
			t.Fatalf("seed %d: %d have begun, and %+v is left", seed, len(begun), l)
		}
	}
}

func randomTicket(random *rand.Rand) *Ticket[int] {
	t := &Ticket[int]{Manner: []Manner{InTurn, InTurn, Passes, Passes, Passes, Fences}[random.IntN(6)]}
	if t.Role, t.Like = Role(random.IntN(4)), Likeness(random.IntN(3)); t.Manner == Passes {
		t.Role &= Tells
	}
	tag := "ab"[random.IntN(2)]
	for range 1 + random.IntN(2) {
		t.AddKey([]byte{'{', tag, '}', byte(random.IntN(5))})
	}
	return t
}
