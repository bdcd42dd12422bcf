package load

import (
	"context"
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/examples/recipes"
	"github.com/regrid/regrid/internal/resp"
)

// A treasurer takes new budgets once a trail has longestTrail entries.
const treasurers, longestTrail = 2, 200

// spenderUser returns the line of users.acl for one that may write only through the recipe's script.
func spenderUser(password string) string {
	return fmt.Sprintf("user spender on >%s ~own:* +@all script=%x\n", password, sha1.Sum([]byte(recipes.SpendScript)))
}

// bypasses are writes that the spender must be refused. B stands for a budget's key.
var bypasses = []string{
	"INCRBY B 5", "REG.ADD B 5", "DEL B:trail", "LPOP B:trail", "BLPOP B:outbox 0.001", "RENAME B:trail B:old", "PEXPIRE B 1",
	"EVAL return(redis.call('INCR',KEYS[1])) 1 B", "MULTI; GET B; INCR B; EXEC",
}

// treasurer checks the manual's budgets, with their trails and their transfers between slots. It alone uses two, so it knows all that they hold.
type treasurer struct {
	solo
	// spender is confined to the script, if the cluster has users.
	spender solo
	budgets [2]budget
	// grants numbers the credits from outside.
	grants int
}

// budget is what one must hold.
type budget struct {
	key     string
	balance int
	// trail has each entry without its time.
	trail []string
	// outbox has the amounts that are on their way to the other budget. The first may have arrived.
	outbox  []int
	arrived bool
}

func (b *budget) note(amount int, reason string) {
	b.balance, b.trail = b.balance+amount, append(b.trail, fmt.Sprint(amount, " ", reason))
}

func (c *caller) keepBudgets(stop context.Context) {
	t := treasurer{solo: solo{caller: c}, spender: solo{caller: c}}
	defer t.spender.hangUp()
	if c.config.TeamPassword != "" {
		t.spender.login = []string{"AUTH", "spender", c.config.TeamPassword}
	}
	t.repeat(stop, t.open, t.round)
}

func (t *treasurer) open() {
	for i := range t.budgets {
		t.budgets[i] = budget{key: areas[mayWrite] + strings.TrimSuffix(t.newTag("budget"), ":")}
	}
}

func (t *treasurer) round() error {
	first := t.rng.IntN(2)
	b, other := &t.budgets[first], &t.budgets[1-first]
	switch {
	case len(b.trail) >= longestTrail:
		return t.close()
	case len(b.trail) == 0 || t.oneIn(8):
		return t.fund(b)
	case t.oneIn(4):
		return t.audit(b)
	case len(b.outbox) > 0 && t.oneIn(2):
		return t.deliver(b, other)
	case t.spender.login != nil && t.oneIn(4):
		return t.bypass(b)
	}
	return t.withdraw(b, other)
}

func (t *treasurer) fund(b *budget) error {
	t.grants++
	amount := 1 + t.rng.IntN(200)
	b.note(amount, "grant")
	_, err := t.insist([]string{"EVAL", recipes.CreditScript, "1", b.key, fmt.Sprint(amount), "grant", fmt.Sprint(t.grants)})
	return err
}

func (t *treasurer) withdraw(b, target *budget) error {
	amount, reason, isTransfer := 1+t.rng.IntN(100), fmt.Sprint("ride", t.nextID.Add(1)), t.oneIn(2)
	command := t.once("budget", "EVAL", recipes.SpendScript, "1", b.key, fmt.Sprint(amount), reason)
	if isTransfer {
		command = append(command, target.key)
	}
	reply, err := t.spender.insist(command)
	switch covered := amount <= b.balance; {
	case err != nil:
		return err
	case covered != (reply.Int == 1):
		return fmt.Errorf("to spend %d of the %d in %s gave %s", amount, b.balance, b.key, reply)
	case covered:
		if b.note(-amount, reason); isTransfer {
			b.outbox = append(b.outbox, amount)
		}
	}
	return nil
}

// deliver is the recipe's relay, which has no ids. Now and then it dies before it has removed the entry.
func (t *treasurer) deliver(b, target *budget) error {
	oldest, err := t.insist([]string{"LINDEX", b.key + ":outbox", "0"})
	if err != nil {
		return err
	}
	number, rest, _ := strings.Cut(string(oldest.Bytes), " ")
	amount := b.outbox[0]
	if rest != fmt.Sprint(amount, " ", target.key) {
		return fmt.Errorf("the outbox of %s starts with %s, and not with a transfer of %d", b.key, oldest, amount)
	}
	if _, err := t.insist([]string{"EVAL", recipes.CreditScript, "1", target.key, fmt.Sprint(amount), b.key, number}); err != nil {
		return err
	}
	if !b.arrived {
		target.note(amount, b.key)
	}
	if b.arrived = t.oneIn(3); b.arrived {
		return nil
	}
	b.outbox = b.outbox[1:]
	_, err = t.insist([]string{"LREM", b.key + ":outbox", "0", string(oldest.Bytes)})
	return err
}

func (t *treasurer) bypass(b *budget) error {
	var commands [][]string
	for step := range strings.SplitSeq(strings.ReplaceAll(pick(t.caller, bypasses), " B", " "+b.key), ";") {
		commands = append(commands, strings.Fields(step))
	}
	if reply := t.spender.attempt(commands...); reply.Kind != resp.Error {
		return fmt.Errorf("a user has passed by its listed script: %q got %.200s", commands, reply)
	}
	return nil
}

func (t *treasurer) audit(b *budget) error {
	reply, err := t.insist(inMulti([]string{"EXEC"}, []string{"GET", b.key}, []string{"LRANGE", b.key + ":trail", "0", "-1"}, []string{"LLEN", b.key + ":outbox"})...)
	if err != nil {
		return err
	} else if len(reply.Elems) != 3 {
		return fmt.Errorf("an audit of %s gave %.200s", b.key, reply)
	}
	balance, trail, outbox := string(reply.Elems[0].Bytes), textsOf(reply.Elems[1]), int(reply.Elems[2].Int)
	for i, entry := range trail {
		_, trail[i], _ = strings.Cut(entry, " ")
	}
	switch {
	case balance != fmt.Sprint(b.balance) || outbox != len(b.outbox):
		return fmt.Errorf("the balance of %s is %q with %d transfers to go, and not %d with %d", b.key, balance, outbox, b.balance, len(b.outbox))
	case !slices.Equal(trail, b.trail):
		return fmt.Errorf("the trail of %s is %q, and not %q", b.key, trail, b.trail)
	}
	t.audited.Add(1)
	return nil
}

// close audits the budgets once more, and replaces them.
func (t *treasurer) close() error {
	for _, b := range t.budgets {
		if len(b.trail) == 0 {
			continue
		}
		if err := t.audit(&b); err != nil {
			return err
		}
		if _, err := t.insist([]string{"DEL", b.key, b.key + ":trail", b.key + ":outbox", b.key + ":sources"}); err != nil {
			return err
		}
	}
	t.open()
	return nil
}
