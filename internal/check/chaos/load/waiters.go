package load

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/resp"
)

const ushers, mostWaiters = 2, 6

// usher checks a lease's waiting line. It speaks for the holder and for every waiter, so it knows what both registers must hold.
type usher struct {
	solo
	key string
	// holder is empty while the lease is free. token is the latest.
	holder string
	token  int64
	line   []string
}

func (c *caller) usher(stop context.Context) {
	u := usher{solo: solo{caller: c}}
	u.repeat(stop, func() { u.key, u.holder, u.token, u.line = c.newKey(&class{name: "line"}), "", 0, nil }, u.round)
}

func (u *usher) round() error {
	switch place := u.rng.IntN(min(len(u.line)+1, mostWaiters)); {
	case u.oneIn(4):
		return u.expect([]string{"MGET", u.key, lines.Of(u.key)}, 2, func(both []resp.Value) bool {
			return string(both[0].Bytes) == u.holder && string(both[1].Bytes) == strings.Join(u.line, "")
		})
	case u.holder != "" && u.oneIn(4):
		u.holder = ""
		return u.release(strconv.FormatInt(u.token, 10))
	case place == len(u.line):
		return u.ask(place, "")
	case u.oneIn(4):
		ticket := u.line[place]
		u.line = slices.Delete(u.line, place, place+1)
		return u.release("TICKET", ticket)
	default:
		return u.ask(place, u.line[place])
	}
}

func (u *usher) release(what ...string) error {
	return u.expect(append(u.once("line", "LEASE.RELEASE", u.key), what...), 2, func(verdict []resp.Value) bool { return verdict[0].Int == 1 })
}

// ask must get a free lease for the first waiter, and may for any other, who has then passed those before.
func (u *usher) ask(place int, ticket string) error {
	name := strconv.FormatUint(u.nextID.Add(1), 10)
	ttl := strconv.FormatInt(lines.Lifetime.Milliseconds(), 10)
	return u.expect(u.once("line", "LEASE.ACQUIRE", u.key, name, ttl, "TICKET", ticket), 5, func(answer []resp.Value) bool {
		if answer[0].Int == 1 {
			lawful := u.holder == "" && answer[1].Int > u.token
			u.holder, u.token, u.line = name, answer[1].Int, u.line[min(place+1, len(u.line)):]
			return lawful
		}
		given := string(answer[3].Bytes)
		if ticket == "" {
			u.line = append(u.line, given)
		}
		return (u.holder != "" || place > 0) && string(answer[2].Bytes) == u.holder && slices.Index(u.line, given) == place
	})
}

func (u *usher) expect(command []string, items int, lawful func([]resp.Value) bool) error {
	reply, err := u.insist(command)
	if err != nil {
		return err
	}
	if holder, line := u.holder, u.line; len(reply.Elems) != items || !lawful(reply.Elems) {
		return fmt.Errorf("a waiting line has gone wrong: with the holder %q and the tickets %q, %q got %.200s", holder, line, command, reply)
	}
	u.ushered.Add(1)
	return nil
}
