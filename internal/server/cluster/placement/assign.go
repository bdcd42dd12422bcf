package placement

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
)

// A group's share of the slots may be off by one part in slackDivisor. The slack
// lets a newcomer take a few long runs, not a sliver from every node.
const slackDivisor = 32

// surplus is the slots that an old group must give up.
type surplus struct {
	members []engine.NodeID
	slots   []uint16
}

// assign returns the group of each slot. A slot stays with its leader if that
// has room, and otherwise goes where most of its copies already are.
func assign(old, next Layout) []int {
	held := make([][]uint16, len(next.Ring))
	var spare []surplus
	if len(old.Ring) == 0 {
		spare = []surplus{{slots: allSlots()}}
	}
	oldSlots := old.slotsByGroup()
	heirs := make([]int, len(old.Ring))
	for g, id := range old.Ring {
		heirs[g] = slices.Index(next.Ring, id)
		if heirs[g] >= 0 {
			held[heirs[g]] = oldSlots[g]
		}
	}
	room := quotas(held)
	groupOf := make([]int, engine.Slots)
	give := func(group int, slots []uint16) (rest []uint16) {
		n := min(room[group], len(slots))
		for _, slot := range slots[:n] {
			groupOf[slot] = group
		}
		room[group] -= n
		return slots[n:]
	}
	for g, slots := range oldSlots {
		if heirs[g] >= 0 {
			slots = give(heirs[g], slots)
		}
		if len(slots) > 0 {
			spare = append(spare, surplus{old.members(g), slots})
		}
	}
	for _, m := range matches(spare, next, room) {
		spare[m.surplus].slots = give(m.group, spare[m.surplus].slots)
	}
	return groupOf
}

func allSlots() []uint16 {
	slots := make([]uint16, engine.Slots)
	for i := range slots {
		slots[i] = uint16(i)
	}
	return slots
}

// quotas returns how many slots each group should have: what it has, if that is
// near enough to the mean, and with the difference made up by as few as can.
func quotas(held [][]uint16) []int {
	n := len(held)
	mean := engine.Slots / n
	low, high := mean-mean/slackDivisor, mean+1+mean/slackDivisor
	quota, order := make([]int, n), make([]int, n)
	missing := engine.Slots
	for g, slots := range held {
		quota[g], order[g] = len(slots), g
		if quota[g] < low || quota[g] > high {
			quota[g] = (g+1)*engine.Slots/n - g*engine.Slots/n
		}
		missing -= quota[g]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(quota[a], quota[b]) })
	if missing < 0 {
		slices.Reverse(order)
	}
	for _, g := range order {
		adjusted := min(max(quota[g]+missing, low), high)
		missing -= adjusted - quota[g]
		quota[g] = adjusted
	}
	return quota
}

type match struct{ surplus, group, shared int }

// matches pairs every surplus with every group that has room, those that share
// the most members first.
func matches(spare []surplus, next Layout, room []int) []match {
	var all []match
	for g := range next.Groups {
		if room[g] == 0 {
			continue
		}
		members := next.members(g)
		for s := range spare {
			m := match{surplus: s, group: g}
			for _, id := range spare[s].members {
				if slices.Contains(members, id) {
					m.shared++
				}
			}
			all = append(all, m)
		}
	}
	slices.SortFunc(all, func(a, b match) int {
		return cmp.Or(cmp.Compare(b.shared, a.shared), cmp.Compare(a.group, b.group), cmp.Compare(a.surplus, b.surplus))
	})
	return all
}
