package load

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

// TeamUsers returns the lines of users.acl that Config.TeamPassword needs.
func TeamUsers(password string) string {
	return "user team on >" + password + " ~own:* %R~shown:* +@all\n" + spenderUser(password)
}

// The team's rights to a key, from most to least. Its name starts with one of areas.
const mayWrite, mayRead, mayNothing = 0, 1, 2

var areas = [...]string{mayWrite: "own:", mayRead: "shown:", mayNothing: "hidden:"}

// errands are what the team tries. W stands for a key that it must be allowed to write, R for one to read, and ID for an id.
var errands = []string{
	"GET R", "REG.DUMP R", "REG.STAMP R", "MGET R R", "EXISTS R R", "SUBSCRIBE R", "PSUBSCRIBE R*", "EVAL_RO return(1) 2 R R",
	"SET W 1", "ID INCR W", "GETDEL W", "PEXPIRE W 1", "DEL W W", "ID DEL W W", "MSET W 1 W 2", "RENAME W W", "COPY R W REPLACE",
	"SUNIONSTORE W R R", "REG.SET W 1 IFLEASE R 1", "REG.SET W 1 BOUND R 1", "REG.RESTORE W 5 1",
	"ID EVAL return(redis.call('DEL',KEYS[2])) 2 W W",
	"ID EVAL return(redis.call('COPY',ARGV[1],ARGV[2],'REPLACE')) 1 W R W", "EVAL_RO return(redis.call('GET',ARGV[1])) 1 R R",
	"MULTI; GET R; EVAL return(redis.call('DEL',ARGV[1])) 1 W W; EXEC",
	"MULTI; GET R; SET W 1; EXEC", "MULTI; INCR W; DEL W; GET R; ID EXEC",
}

// trespasses reach others' keys, whichever they name.
var trespasses = []string{"DBSIZE", "REG.RAISEFLOOR W 5", "REG.RESTORE W 4000000000000000 1 FORCE"}

// teammate checks the rights of a user. It tries commands on keys of one slot: its own, one that it may read, and a hidden one.
type teammate struct {
	// solo has the rights to all keys.
	solo
	keys [len(areas)]string
}

func (c *caller) trespass(stop context.Context) {
	t, planted := teammate{solo: solo{caller: c}}, false
	t.repeat(stop, func() { planted = false }, func() error {
		switch {
		case !planted:
			planted = true
			return t.plant()
		case t.oneIn(8):
			return t.inspect()
		case t.oneIn(8):
			return t.try(pick(c, trespasses), false)
		}
		return t.try(pick(c, errands), true)
	})
}

func (t *teammate) plant() error {
	tag := t.newTag("team")
	for i, area := range areas {
		t.keys[i] = area + tag
	}
	_, err := t.insist(t.once("team", "MSET", t.keys[mayRead], "7", t.keys[mayNothing], "8"))
	return err
}

// spell draws an errand's keys, and says whether the team has the rights to them.
func (t *teammate) spell(errand string) (commands [][]string, entitled bool) {
	entitled = true
	for step := range strings.SplitSeq(errand, ";") {
		var command []string
		for word := range strings.FieldsSeq(step) {
			switch has := max(t.rng.IntN(len(areas)+1)-1, mayWrite); word {
			case "ID":
				command = t.once("team")
			case "W", "R", "R*":
				entitled = entitled && (has == mayWrite || has == mayRead && word != "W")
				command = append(command, t.keys[has]+word[1:])
			default:
				command = append(command, word)
			}
		}
		commands = append(commands, command)
	}
	return commands, entitled
}

func (t *teammate) try(errand string, harmless bool) error {
	commands, entitled := t.spell(errand)
	replies := t.asTeam(commands...)
	denied := slices.ContainsFunc(replies, func(reply resp.Value) bool { return codeOf(reply) == "NOPERM" })
	switch allowed := entitled && harmless; {
	case replies == nil:
		wait.For(t.ctx, retryDelay)
		return nil
	case allowed && denied:
		return fmt.Errorf("a user was denied its rights: %q got %.200s", commands, replies)
	case !allowed && replies[len(replies)-1].Kind != resp.Error:
		return fmt.Errorf("a user went beyond its rights: %q got %.200s", commands, replies)
	}
	t.policed.Add(1)
	return nil
}

// inspect demands that the others' keys are unchanged, and that a scan does not show the hidden one.
func (t *teammate) inspect() error {
	slot := int64(keyslot.Of([]byte(t.keys[mayNothing])))
	for _, page := range t.asTeam([]string{"SCAN", fmt.Sprint(slot << 32), "COUNT", "1000", "ENDSLOT", fmt.Sprint(slot + 1)}) {
		if slices.Contains(wordsOf(page), t.keys[mayNothing]) {
			return fmt.Errorf("a user's scan shows %s", t.keys[mayNothing])
		}
	}
	reply, err := t.insist([]string{"MGET", t.keys[mayRead], t.keys[mayNothing]})
	if err == nil && !slices.Equal(textsOf(reply), []string{"7", "8"}) {
		return fmt.Errorf("a user has changed others' keys: %q are %.100s", t.keys[mayRead:], reply)
	}
	return err
}

// asTeam sends commands on a new connection. It returns nil unless all were answered.
func (t *teammate) asTeam(commands ...[]string) []resp.Value {
	t.spend(4) // for the handshake
	talk, err := t.anyNode().talk(t.ctx)
	if err != nil {
		return nil
	}
	defer talk.Close()
	replies, err := talk.exchange(slices.Insert(commands, 0, []string{"AUTH", "team", t.config.TeamPassword})...)
	if err != nil || replies[0].Kind == resp.Error {
		return nil
	}
	return replies[1:]
}
