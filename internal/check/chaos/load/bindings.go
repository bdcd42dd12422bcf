package load

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

const (
	tenants, tenantKeys = 4, 6
	// longLease outlasts any run.
	longLease = 365 * 24 * time.Hour
)

// tenant checks BOUND, IFLEASE and LEASE.CHECK. It alone uses a lease and the keys beside it, so it knows what each must hold.
type tenant struct {
	solo
	lease string
	keys  []string
	// holder is empty while the lease is free. token is the latest, and stale the one before.
	holder       string
	token, stale int64
	goods        [tenantKeys]good
}

// good is what a key holds. The number of an absent one is zero.
type good struct {
	number int64
	bound  bool
}

func (c *caller) rent(stop context.Context) {
	t := tenant{solo: solo{caller: c}}
	t.repeat(stop, func() { t.moveTo(c.newTag("tenant")) }, func() error {
		switch {
		case t.holder == "" && t.oneIn(8):
			return t.outliveLease()
		case t.oneIn(3):
			return t.inspect()
		}
		return t.change()
	})
}

// moveTo starts afresh, with keys that start so.
func (t *tenant) moveTo(start string) {
	*t = tenant{solo: t.solo, lease: start + "lease"}
	for i := range tenantKeys {
		t.keys = append(t.keys, fmt.Sprint(start, i))
	}
}

// change makes at most one write.
func (t *tenant) change() error {
	i, j := t.rng.IntN(tenantKeys), t.rng.IntN(tenantKeys)
	switch {
	case t.token == 0 || t.holder == "" && t.oneIn(2):
		return t.acquire(longLease)
	case t.holder != "" && t.oneIn(8):
		t.vacate()
		if t.oneIn(4) {
			return t.write("1", "DEL", t.lease)
		}
		return t.write("1", "LEASE.RELEASE", t.lease, fmt.Sprint(t.token))
	case t.goods[i].number != 0 && t.goods[j].number == 0:
		t.goods[i], t.goods[j] = good{}, t.goods[i]
		return t.write("1", "RENAMENX", t.keys[i], t.keys[j])
	case t.oneIn(3):
		return t.writeChecked(i)
	}
	return t.writeGuarded(i)
}

// writeChecked adds to a key in a transaction or a script, which checks the lease before or after that.
func (t *tenant) writeChecked(i int) error {
	token, want := t.token, notHeld
	if t.stale != 0 && t.oneIn(4) {
		token = t.stale
	} else if t.holder != "" {
		t.goods[i].number, want = t.goods[i].number+1, "OK"
	}
	steps, check := [][]string{{"INCR", t.keys[i]}}, t.rng.IntN(2)
	steps = slices.Insert(steps, check, []string{"LEASE.CHECK", t.lease, fmt.Sprint(token)})
	reply, err := t.insist(t.atomically("rent", steps)...)
	if err != nil {
		return err
	}
	if len(reply.Elems) == len(steps) {
		reply = reply.Elems[check]
	}
	if !strings.HasSuffix(string(reply.Bytes), want) {
		return fmt.Errorf("a lease guards wrongly: with the holder %q and the token %d, %q got %.100s", t.holder, t.token, steps, reply)
	}
	t.guarded.Add(1)
	return nil
}

func (t *tenant) writeGuarded(i int) error {
	fresh, old := int64(t.nextID.Add(1)), t.goods[i]
	write := pick(t.caller, []struct {
		command []string
		leaves  good
	}{
		{[]string{"REG.SET", t.keys[i], fmt.Sprint(fresh), "BOUND"}, good{fresh, true}},
		{[]string{"REG.SET", t.keys[i], fmt.Sprint(fresh), "IFLEASE"}, good{fresh, false}},
		{[]string{"REG.ADD", t.keys[i], "1", "IFLEASE"}, good{old.number + 1, old.bound}},
		{[]string{"REG.DEL", t.keys[i], "IFLEASE"}, good{}},
	})
	token, applied := t.token, "0"
	if t.stale != 0 && t.oneIn(4) {
		token = t.stale
	} else if t.holder != "" && (old.number != 0 || write.leaves.number != 0) {
		t.goods[i], applied = write.leaves, "1"
	}
	return t.write(applied, append(write.command, t.lease, fmt.Sprint(token))...)
}

// write demands the first word of the reply.
func (t *tenant) write(want string, command ...string) error {
	reply, err := t.insist(t.once("rent", command...))
	if err != nil {
		return err
	}
	if slices.Index(wordsOf(reply), want) != 0 {
		return fmt.Errorf("a lease guards wrongly: with the holder %q and the token %d, %q got %.100s", t.holder, t.token, command, reply)
	}
	t.guarded.Add(1)
	return nil
}

func (t *tenant) acquire(ttl time.Duration) error {
	name := fmt.Sprint(t.nextID.Add(1))
	reply, err := t.insist(t.once("rent", "LEASE.ACQUIRE", t.lease, name, fmt.Sprint(ttl.Milliseconds())))
	if err != nil {
		return err
	}
	if len(reply.Elems) != 3 || reply.Elems[0].Int != 1 || reply.Elems[1].Int <= t.token {
		return fmt.Errorf("a lease guards wrongly: %s was free after the token %d, and an acquire got %.100s", t.lease, t.token, reply)
	}
	t.holder, t.token, t.stale = name, reply.Elems[1].Int, t.token
	return nil
}

// vacate notes the end of the lease.
func (t *tenant) vacate() {
	t.holder = ""
	for i, g := range t.goods {
		if g.bound {
			t.goods[i] = good{}
		}
	}
}

// outliveLease binds a key to a short lease, unless that ends first, and reads on until both have gone.
func (t *tenant) outliveLease() error {
	if err := t.acquire(longestTTL); err != nil {
		return err
	}
	reply, err := t.insist(t.once("rent", "REG.SET", t.keys[0], "1", "BOUND", t.lease, fmt.Sprint(t.token)))
	if slices.Index(wordsOf(reply), "1") == 0 {
		t.goods[0] = good{1, true}
	}
	for err == nil && t.holder != "" {
		wait.For(t.ctx, retryDelay)
		var found []string
		if found, err = t.readAll(&t.solo); err == nil {
			if slices.Index(found, "") == 0 {
				t.vacate()
			}
			err = t.compare(found, t.values())
		}
	}
	return err
}

func (t *tenant) inspect() error {
	found, err := t.readAll(&t.solo)
	if err != nil {
		return err
	}
	// A read of one key must find its lease by itself.
	i := t.rng.IntN(tenantKeys)
	alone, err := t.insist([]string{"GET", t.keys[i]})
	if err != nil {
		return err
	}
	return t.compare(append(found, string(alone.Bytes)), append(t.values(), t.values()[1+i]))
}

func (t *tenant) compare(found, want []string) error {
	if !slices.Equal(found, want) {
		return fmt.Errorf("keys do not go with their lease: %s and its keys %+v read as %q, not %q", t.lease, t.goods, found, want)
	}
	return nil
}

// values is what readAll must find.
func (t *tenant) values() []string {
	values := make([]string, 1+tenantKeys)
	values[0] = t.holder
	for i, g := range t.goods {
		if g.number != 0 {
			values[1+i] = strconv.FormatInt(g.number, 10)
		}
	}
	return values
}

func (t *tenant) readAll(reader *solo) ([]string, error) {
	reply, err := reader.insist(append([]string{"MGET", t.lease}, t.keys...))
	return textsOf(reply), err
}

// textsOf gives an empty text for a nil.
func textsOf(reply resp.Value) (texts []string) {
	for _, elem := range reply.Elems {
		texts = append(texts, string(elem.Bytes))
	}
	return texts
}
