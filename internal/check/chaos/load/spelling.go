package load

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/resp"
)

// Redis's replies carry no version, so scripts, transactions and the Redis
// spellings go to registers that only count up: a number, or a ledger of tokens.
// The count then stands for the version, and the usual checks apply.

// spelling is one way to read a count or to raise it by one.
type spelling struct {
	// commands is one command, or a transaction. The words KEY, HEAD and TAIL
	// stand for the key and the halves of a token, and TOKEN for all of it.
	commands [][]string
	// fails marks a script that writes and then raises an error.
	fails bool
}

// dialect is the spellings for one class of register.
type dialect struct {
	reads, writes []spelling
	ledger        bool
}

func plain(command string) spelling { return spelling{commands: [][]string{strings.Fields(command)}} }

func transaction(commands ...string) (s spelling) {
	for _, command := range slices.Concat([]string{"MULTI"}, commands, []string{"EXEC"}) {
		s.commands = append(s.commands, strings.Fields(command))
	}
	return s
}

func script(name, source string, args ...string) spelling {
	return spelling{commands: [][]string{append([]string{name, source, "1", "KEY"}, args...)}}
}

func failing(call string, args ...string) spelling {
	s := script("EVAL", call+" error('"+onPurpose+"')", args...)
	s.fails = true
	return s
}

// onPurpose is in the error of a script that fails by design.
const onPurpose = "on purpose"

var (
	readScript = script("EVAL_RO", "return redis.call('GET', KEYS[1])")

	// A reader that sees the number between two steps finds it far too high.
	numbers = &dialect{
		reads: []spelling{plain("GET KEY"), plain("MGET KEY"), readScript, transaction("EXISTS KEY", "GET KEY")},
		writes: []spelling{
			plain("INCR KEY"), plain("INCRBY KEY 1"), plain("DECRBY KEY -1"), plain("INCRBYFLOAT KEY 1"),
			script("EVAL", "local n = (redis.call('GET', KEYS[1]) or 0) + 1 redis.call('SET', KEYS[1], n) return n"),
			script("EVAL", "redis.call('INCRBY', KEYS[1], 1000000001) return redis.call('DECRBY', KEYS[1], 1000000000)"),
			failing("redis.call('INCRBY', KEYS[1], 1000000000)"),
			transaction("INCRBY KEY 1000000001", "DECRBY KEY 1000000000"),
			transaction("INCRBY KEY 1000000002", "DECR KEY", "DECRBY KEY 1000000000"),
		},
	}

	ledgers = &dialect{
		ledger: true,
		reads:  []spelling{plain("GET KEY"), plain("GETRANGE KEY 0 -1"), readScript, transaction("STRLEN KEY", "GET KEY")},
		writes: []spelling{
			plain("APPEND KEY TOKEN"),
			script("EVAL", "redis.call('APPEND', KEYS[1], ARGV[1]) return redis.call('APPEND', KEYS[1], ARGV[2])", "HEAD", "TAIL"),
			script("EVAL", "return redis.call('SETRANGE', KEYS[1], redis.call('STRLEN', KEYS[1]), ARGV[1])", "TOKEN"),
			failing("redis.call('APPEND', KEYS[1], ARGV[1])", "HEAD"),
			transaction("APPEND KEY HEAD", "APPEND KEY TAIL"),
		},
	}
)

// spell picks the words for a read or an add, once it is known whether it has an id. This load
// sends transactions without one.
func (c *caller) spell(reg *register, r *request) {
	choices := reg.class.dialect.writes
	if r.Kind == history.Get {
		choices = reg.class.dialect.reads
	}
	for r.spelling == nil || (r.ID != 0 && r.preamble() > 0) {
		r.spelling = &choices[c.rng.IntN(len(choices))]
	}
	r.ledger = reg.ledger
	if r.ledger != nil && r.Kind != history.Get {
		r.token = r.ledger.newToken()
	}
}

// preamble is the number of replies that come before the one with the result.
func (r *request) preamble() int {
	if r.spelling == nil {
		return 0
	}
	return len(r.spelling.commands) - 1
}

func (r *request) appendSpelled(buf []byte) []byte {
	for _, command := range r.spelling.commands {
		w := startCommand(buf)
		if r.ID != 0 {
			w.text("ONCE").text(r.id)
		}
		for _, word := range command {
			w.text(r.fill(word))
		}
		buf = w.end()
	}
	return buf
}

func (r *request) fill(word string) string {
	switch word {
	case "KEY":
		return r.key
	case "HEAD":
		return r.token.String()[:tokenSize/2]
	case "TAIL":
		return r.token.String()[tokenSize/2:]
	case "TOKEN":
		return r.token.String()
	}
	return word
}

// undone reports whether an error is the final word on a script that changed nothing.
func (s *spelling) undone(text string) bool {
	return s.fails && strings.Contains(text, onPurpose)
}

// parseCount reads the result of a spelled command.
func (r *request) parseCount(reply resp.Value) (history.Answer, error) {
	if reply.Kind == resp.Array && len(reply.Elems) > 0 {
		reply = reply.Elems[len(reply.Elems)-1]
	}
	write := r.Kind != history.Get
	count, ok := reply.Int, reply.Kind == resp.Integer && write
	var err error
	switch {
	case r.spelling.fails:
		ok = false
	case reply.Kind == resp.Null:
		ok = !write
	case r.ledger != nil && ok:
		count, err = r.ledger.appended(r.token, reply.Int)
	case r.ledger != nil && reply.Kind == resp.Bulk:
		count, err = r.ledger.read(reply.Bytes)
		ok = !write
	case reply.Kind == resp.Bulk:
		count, ok = resp.ParseInt(reply.Bytes)
	}
	if !ok || count < 0 || (write && count == 0 && err == nil) {
		err = errShape
	}
	if err != nil {
		return history.Answer{}, fmt.Errorf("%q: %w", r.spelling.commands, err)
	}
	return history.Answer{Version: uint64(count), Seen: count, Applied: write}, nil
}
