package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/check/model"
	"github.com/regrid/regrid/internal/lines"
)

// A shop is the keys of one hash tag, with every feature that they can have: all types, expiries, a lease with its
// waiting line and its bound keys, stamps, restores and floors. Its commands are real words, which come alone, in
// transactions and in scripts. To clients and to the verdict it is one key, which package model checks.

// From firstShopSeed on, half of the runs have shops, and half a squeeze. Earlier seeds play as they were recorded.
const firstShopSeed = 200_000_000

// stocked is the part of a key that only a shop has.
type stocked struct {
	*model.Slot
	names [model.Keys]string
	// trades are the commands that the shop gets. The first two have their own pairs of keys.
	trades [][]string
	// padding is by how much each member is longer than the one before.
	padding int
	closed  closure
	// Clients build on what anyone saw last.
	stamps [model.Keys]int64
	// Of the keys that were present in the last dump, the lasting ones could not vanish.
	stamped, lasting []model.Key
	token, highest   int64
	tickets          []string
}

// In these, A and B stand for two keys, L for the lease and Z for the blank key. The other capitals are those of stocked.fill.
var (
	tradesOfTypes = [][]string{
		{"set A M", "set A N", "set A M px D", "incrby A N", "getdel A", "get A", "mset A M B N", "msetnx A N B M", "mget A B"},
		{"hset A M M", "hset A M N M M M M", "hincrby A M N", "hdel A M M", "hget A M", "hlen A"},
		{"sadd A M", "sadd A M M M", "srem A M", "spop A", "smove A B M", "sunionstore A A B", "sinterstore A A B", "sdiffstore A B A", "scard A", "sismember A M"},
		{"zadd A N M", "zadd A N M N M N M", "zincrby A N M", "zrem A M", "zpopmin A", "zremrangebyrank A 1 2", "zunionstore A 2 A B", "zrange A 0 -1", "zscore A M"},
		{"lpush A M", "rpush A M M M", "lpop A", "lrem A 0 M", "ltrim A 1 6", "lmove A B left right", "lrange A -3 -1"},
	}
	otherTrades = [][]string{
		{"del A", "del A B", "rename A B", "copy A B", "copy A B replace", "exists A B", "pexpire A D", "pttl A", "persist A", "setrange A 1048576 M"},
		{"lease.acquire L M D", "lease.acquire L M D", "lease.renew L T D", "lease.check L T", "lease.release L T", "del L", "reg.set A M bound L T", "reg.set A N bound L T"},
		{"lease.acquire L M D ticket W", "lease.acquire L M D ticket W", "lease.acquire L M D ticket W", "lease.release L T", "lease.release L ticket W"},
		{"reg.stamp A", "reg.stamp A", "reg.stamp L", "del A"},
		{"reg.floor Z", "reg.raisefloor Z V", "reg.restore A V M", "reg.stamp A", "reg.stamp Z", "del A"},
	}
)

// addShops leaves no other keys.
func (w *world) addShops() {
	p := &w.profile
	p.uses, p.keys = []use{shop}, min(p.keys, 1+p.slots)
}

func (w *world) newShop(k *key) *stocked {
	s := &stocked{Slot: model.NewSlot(), padding: pick(w.rng, 0, 8, 60), token: int64(k.token)}
	for i := range s.names {
		s.names[i] = fmt.Sprintf("%s{%[1]s}%d", k.name, i)
	}
	s.names[model.Line] = lines.Of(s.names[model.Lease])
	s.trades = [][]string{pick(w.rng, tradesOfTypes...), pick(w.rng, tradesOfTypes...)}
	for range 1 + w.rng.IntN(4) {
		s.trades = append(s.trades, pick(w.rng, otherTrades...))
	}
	return s
}

func (s *stocked) draw(w *world) history.Command {
	o := &model.Operation{Commands: []model.Command{s.drawCommand(w)}}
	if w.chance(0.5) || raisesFloor(o.Commands[0]) {
		return s.Command(o)
	}
	for range w.rng.IntN(4) {
		if c := s.drawCommand(w); !raisesFloor(c) {
			o.Commands = append(o.Commands, c)
		}
	}
	o.Form = pick(w.rng, model.Transaction, model.Transaction, model.Transaction, model.Script, model.ProtectedScript, model.FailingScript)
	if slices.ContainsFunc(o.Commands, func(c model.Command) bool { return c[0] == "reg.restore" }) {
		o.Form = model.Transaction // A script may restore only low versions.
	}
	if o.Form != model.Transaction {
		o.Roams, o.Dawdles = w.chance(0.5), w.chance(0.1)
	}
	for o.Form == model.Transaction && len(s.stamped) > 0 && w.chance(0.5) {
		k := pick(w.rng, s.stamped...)
		o.Guards = append(o.Guards, model.Guard{Key: k, Stamp: s.stamps[k]})
	}
	return s.Command(o)
}

// raisesFloor reports whether a command must be sent alone, and without an id.
func raisesFloor(c model.Command) bool { return c[0] == "reg.raisefloor" }

func (s *stocked) drawCommand(w *world) model.Command {
	trade, keys := w.rng.IntN(len(s.trades)), w.rng.Perm(int(model.Lease))
	if first := 2*trade + w.rng.IntN(2); trade < 2 && w.chance(0.9) {
		keys = []int{first, first ^ 1}
	}
	c := model.Command(strings.Fields(pick(w.rng, s.trades[trade]...)))
	for i, word := range c {
		if at := strings.Index("ABLZ", word); at >= 0 {
			c[i] = [...]model.Key{model.Key(keys[0]), model.Key(keys[1]), model.Lease, model.Blank}[at].String()
		} else {
			c[i] = s.fill(w, word)
		}
	}
	return c
}

// fill replaces a capital with a member, a number, a duration, a token, a version or a waiter's ticket.
func (s *stocked) fill(w *world, word string) string {
	const imported = 1 << 31 // A floor that is so high makes the slot one that has had an import.
	switch word {
	case "M":
		return memberNamed(w.rng.IntN(shopMembers))
	case "N":
		return strconv.Itoa(1 + w.rng.IntN(9))
	case "D":
		return fmt.Sprint(w.between(20*time.Millisecond, longestTerm).Milliseconds())
	case "T":
		return fmt.Sprint(s.token)
	case "V":
		return fmt.Sprint(max(s.highest+pick[int64](w.rng, -3, 0, 1, 20, 1000, imported), 1))
	case "W":
		return pick(w.rng, append([]string{""}, s.tickets...)...)
	}
	return word
}

// learn notes what later commands can use of a reply.
func (s *stocked) learn(o *model.Operation, reply model.Reply) {
	const mostTickets = 4
	replies, _ := reply.([]model.Reply)
	if o.Form == model.Alone {
		replies = []model.Reply{reply}
	}
	for i, reply := range replies {
		c := o.Commands[i]
		if stamp, ok := reply.(int64); ok && c[0] == "reg.stamp" {
			k, _ := model.KeyOf(c[1])
			s.stamps[k], s.stamped, s.highest = stamp, append(s.stamped[max(len(s.stamped)-2, 0):], k), max(s.highest, stamp)
		}
		switch items, _ := reply.([]model.Reply); {
		case c[0] != "lease.acquire" || len(items) < 2:
		case items[0] == int64(1):
			s.token, _ = items[1].(int64)
			s.tickets = slices.DeleteFunc(s.tickets, func(ticket string) bool { return ticket == c[len(c)-1] })
		case len(items) > 3 && !slices.Contains(s.tickets, fmt.Sprint(items[3])):
			s.tickets = append(s.tickets[max(len(s.tickets)+1-mostTickets, 0):], fmt.Sprint(items[3]))
		}
	}
}
