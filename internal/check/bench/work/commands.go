package work

import (
	"errors"

	"github.com/regrid/regrid/internal/resp"
)

// verb is a command that the generator sends.
type verb uint8

const (
	get     verb = iota
	reset        // a counter to 0, or a blob to the stamp in value
	add          // 1, up to the counter's limit
	swap         // a counter to value, if it is at version
	script       // adds 1
	set          // a blob with the stamp in value
	patch        // the stamp in value
	create       // the stamp in value, to last for version milliseconds, or for ever if 0
	remove       // a transient key
	vacate       // deletes a lease of an earlier run
	acquire      // for the holder in value
	renew        // the token in version
	release      // the token in version
)

var verbNames = [...]string{"read", "preload", "add", "swap", "script", "set", "patch", "create", "delete", "preload", "acquire", "renew", "release"}

const addScript = `local n = tonumber(redis.call('GET', KEYS[1]) or '0') + tonumber(ARGV[1])
redis.call('SET', KEYS[1], string.format('%d', n))
return n`

// Append appends op's current command, under ONCE if id is not empty. It gives
// the same bytes for every retry.
func (s *Source) Append(dst []byte, op *Op, id []byte) []byte {
	if op.whole != nil {
		return append(dst, op.whole.command...)
	}
	if op.onCollection() {
		return s.appendOnCollection(dst, op, id)
	}
	if op.onPair() {
		return s.appendOnPair(dst, op, id)
	}
	if s.unversioned(op) {
		return s.appendRedis(dst, op, id)
	}
	switch op.verb {
	case reset:
		return s.appendReset(dst, op, id)
	case add:
		if limit := op.kind.(counter).limit; limit > 0 {
			return option(resp.AppendBulk(start(dst, id, "REG.ADD", op, 3), "1"), "MAX", uint64(limit))
		}
		return resp.AppendBulk(start(dst, id, "REG.ADD", op, 1), "1")
	case swap:
		return option(resp.AppendBulkInt(start(dst, id, "REG.SET", op, 3), op.value), "IFVER", op.version)
	case set:
		return s.appendBlob(start(dst, id, "REG.SET", op, 1), op)
	case patch:
		return appendStamp(resp.AppendBulk(start(dst, id, "REG.PATCH", op, 2), "0"), op.value)
	case create:
		if op.version > 0 {
			return option(appendStamp(start(dst, id, "REG.SET", op, 3), op.value), "PX", op.version)
		}
		return appendStamp(start(dst, id, "REG.SET", op, 1), op.value)
	case remove, vacate:
		return start(dst, id, "REG.DEL", op, 0)
	case acquire:
		return resp.AppendBulkInt(appendStamp(start(dst, id, "LEASE.ACQUIRE", op, 2), op.value), leaseTime.Milliseconds())
	case renew:
		return resp.AppendBulkInt(resp.AppendBulkInt(start(dst, id, "LEASE.RENEW", op, 2), int64(op.version)), leaseTime.Milliseconds())
	case release:
		return resp.AppendBulkInt(start(dst, id, "LEASE.RELEASE", op, 1), int64(op.version))
	default:
		return start(dst, id, "REG.GET", op, 0)
	}
}

func (s *Source) appendReset(dst []byte, op *Op, id []byte) []byte {
	args := 1
	if s.plan.Shared {
		args = 3
	}
	dst = s.appendFirstValue(start(dst, id, "REG.SET", op, args), op)
	if s.plan.Shared {
		dst = option(dst, "IFVER", 0)
	}
	return dst
}

func (s *Source) appendFirstValue(dst []byte, op *Op) []byte {
	if _, ok := op.kind.(blob); ok {
		return s.appendBlob(dst, op)
	}
	return resp.AppendBulk(dst, "0")
}

// unversioned reports whether op is spelled as in Redis, and so sees no versions.
func (s *Source) unversioned(op *Op) bool {
	c, ok := op.kind.(counter)
	return s.plan.Redis || ok && c.by == script || op.onCollection()
}

func (s *Source) appendRedis(dst []byte, op *Op, id []byte) []byte {
	switch {
	case op.verb == reset && s.plan.Shared:
		return s.appendFirstValue(start(dst, id, "SETNX", op, 1), op)
	case op.verb == reset:
		return s.appendFirstValue(start(dst, id, "SET", op, 1), op)
	case op.verb == add:
		return resp.AppendBulk(start(dst, id, "INCRBY", op, 1), "1")
	case op.verb == script:
		return resp.AppendBulk(startScript(dst, id, addScript, op, 1), "1")
	default:
		return start(dst, id, "GET", op, 0)
	}
}

// start appends a command up to its key, which args more arguments must follow.
func start(dst, id []byte, name string, op *Op, args int) []byte {
	return resp.AppendBulk(resp.AppendBulk(once(dst, id, args+2), name), op.key)
}

func startScript(dst, id []byte, source string, op *Op, args int) []byte {
	dst = resp.AppendBulk(resp.AppendBulk(once(dst, id, args+4), "EVAL"), source)
	return resp.AppendBulk(resp.AppendBulk(dst, "1"), op.key)
}

func once(dst, id []byte, words int) []byte {
	if len(id) == 0 {
		return resp.AppendArray(dst, words)
	}
	return resp.AppendBulk(resp.AppendBulk(resp.AppendArray(dst, words+2), "ONCE"), id)
}

func option(dst []byte, name string, n uint64) []byte {
	return resp.AppendBulkInt(resp.AppendBulk(dst, name), int64(n))
}

// answer is a reply of any verb.
type answer struct {
	applied bool
	version uint64
	number  int64
	// bytes is the value read, or a lease's holder.
	bytes []byte
}

var errShape = errors.New("the reply has the wrong form")

func (s *Source) decode(op *Op, v resp.Value) (answer, error) {
	if s.unversioned(op) {
		return decodeRedis(op, v)
	}
	e := v.Elems
	if op.verb == get {
		if len(e) != 2 || !isVersion(e[0]) || (e[0].Int == 0) != (e[1].Kind == resp.Null) {
			return answer{}, errShape
		}
		return answer{version: uint64(e[0].Int), bytes: e[1].Bytes}, nil
	}
	size := 2
	if op.verb == add || op.verb == acquire {
		size = 3
	}
	if len(e) != size || !isVersion(e[0]) || e[0].Int > 1 || !isVersion(e[1]) {
		return answer{}, errShape
	}
	last := e[size-1]
	return answer{applied: e[0].Int == 1, version: uint64(e[1].Int), number: last.Int, bytes: last.Bytes}, nil
}

func isVersion(v resp.Value) bool { return v.Kind == resp.Integer && v.Int >= 0 && v.Int < 1<<53 }

// decodeRedis derives a version from the number, which only ever rises by one.
func decodeRedis(op *Op, v resp.Value) (_ answer, err error) {
	if op.verb != reset && op.onPair() {
		if v, err = firstOfPair(v); err != nil {
			return answer{}, err
		}
	}
	switch {
	case op.verb == reset:
		return answer{applied: true, version: 1}, nil
	case (op.verb != get || op.onCollection() && op.field == "") && v.Kind == resp.Integer:
		return answer{applied: true, version: uint64(v.Int) + 1, number: v.Int}, nil
	case op.verb == get && v.Kind == resp.Null:
		return answer{}, nil
	}
	if _, isBlob := op.kind.(blob); isBlob { // It is only ever read.
		return answer{version: 1, bytes: v.Bytes}, nil
	}
	n, ok := resp.ParseInt(v.Bytes)
	if !ok || op.verb != get {
		return answer{}, errShape
	}
	return answer{version: uint64(n) + 1, bytes: v.Bytes}, nil
}
