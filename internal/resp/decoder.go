package resp

import (
	"bytes"
	"fmt"
)

// Limits of one reply, so that a broken server cannot exhaust a client.
const (
	// MaxReply bounds the bytes of a reply.
	MaxReply = 256 << 20
	// maxValues bounds its values, nested ones included.
	maxValues = 4 << 20
	// keptValues is the most that a Decoder keeps room for between replies.
	keptValues = 1024
)

// Decoder splits one connection's bytes into replies. The zero value is ready.
// A reply that arrives in pieces is scanned only once.
type Decoder struct {
	// values holds the reply being read. The first is the reply itself, and each
	// aggregate sets aside a run for its elements as soon as its header is read.
	values []Value
	spans  []span // for each of values: where its bytes or elements lie
	open   []span // the runs of values still to be read, innermost last
	at     int    // how much of the reply has been read
	usual  [3]Value
}

type span struct{ start, end int }

// Decode reads the reply at the start of buf and returns its size. A size of zero
// means that it is incomplete: call again with the same bytes and more, which may
// have moved. The value is valid until buf changes or Decode is called again.
func (d *Decoder) Decode(buf []byte) (v Value, size int, err error) {
	if len(d.open) == 0 {
		v, size = d.decodeUsual(buf)
		if size > 0 {
			return v, size, nil
		}
		d.begin()
	}
	for len(d.open) > 0 {
		if ok, err := d.readValue(buf); !ok {
			return Value{}, 0, err
		}
	}
	d.link(buf)
	return d.values[0], d.at, nil
}

// decodeUsual reads a whole reply of a register command in one pass: a short array
// of counts and strings. For anything else its size is zero.
func (d *Decoder) decodeUsual(buf []byte) (v Value, size int) {
	count, size := countLine(buf)
	if size == 0 || Kind(buf[0]) != Array || count > int64(len(d.usual)) {
		return Value{}, 0
	}
	elems := d.usual[:count]
	for i := range elems {
		n, line := countLine(buf[size:])
		start := size + line
		switch {
		case line > 0 && Kind(buf[size]) == Integer:
			elems[i], size = Value{Kind: Integer, Int: n}, start
		case line > 0 && Kind(buf[size]) == Bulk && n+2 <= int64(min(len(buf), MaxReply)-start):
			end := start + int(n)
			elems[i], size = Value{Kind: Bulk, Bytes: buf[start:end:end]}, end+2
		default:
			return Value{}, 0
		}
	}
	return Value{Kind: Array, Elems: elems}, size
}

// countLine is numberLine for a whole line whose number is neither negative nor long
// enough to overflow. For any other its size is zero.
func countLine(b []byte) (n int64, size int) {
	const safeDigits = 18
	at := 1
	for ; at < len(b) && at <= safeDigits && b[at]-'0' <= 9; at++ {
		n = n*10 + int64(b[at]-'0')
	}
	if at > 1 && at+1 < len(b) && b[at] == '\r' && b[at+1] == '\n' {
		return n, at + 2
	}
	return 0, 0
}

// Reset forgets a partial reply, so that the Decoder can serve a new connection.
func (d *Decoder) Reset() { d.open = d.open[:0] }

func (d *Decoder) begin() {
	if cap(d.values) > keptValues {
		d.values, d.spans = nil, nil
	}
	d.values, d.spans, d.at = d.values[:0], d.spans[:0], 0
	d.expect(1)
}

// expect sets aside a run of n values, to be read next.
func (d *Decoder) expect(n int) span {
	run := span{len(d.values), len(d.values) + n}
	for range n {
		d.values, d.spans = append(d.values, Value{}), append(d.spans, span{})
	}
	if n > 0 {
		d.open = append(d.open, run)
	}
	return run
}

// readValue reads one scalar, or the header of one aggregate.
func (d *Decoder) readValue(buf []byte) (ok bool, err error) {
	head, err := readHead(buf[d.at:])
	if err != nil || head.size == 0 {
		return false, err
	}
	if head.elems > maxValues-len(d.values) || head.size > MaxReply-d.at {
		return false, ProtocolError("the reply is too large")
	}
	run := &d.open[len(d.open)-1]
	i := run.start
	run.start++
	if run.start == run.end {
		d.open = d.open[:len(d.open)-1]
	}
	where := span{d.at + head.text.start, d.at + head.text.end}
	if isAggregate(head.kind) {
		where = d.expect(head.elems)
	}
	d.values[i].Kind, d.values[i].Int, d.spans[i] = head.kind, head.number, where
	d.at += head.size
	return true, nil
}

// link turns spans into slices, now that neither buf nor values can move.
func (d *Decoder) link(buf []byte) {
	for i, s := range d.spans {
		switch v := &d.values[i]; {
		case isAggregate(v.Kind):
			v.Elems = d.values[s.start:s.end:s.end]
		case v.Kind != Integer && v.Kind != Null:
			v.Bytes = buf[s.start:s.end:s.end]
		}
	}
}

func isAggregate(kind Kind) bool { return kind == Array || kind == Map || kind == Set || kind == Push }

// head is a value without its elements. Its size is zero if it is incomplete.
type head struct {
	kind        Kind
	number      int64
	text        span
	elems, size int
}

func readHead(b []byte) (head, error) {
	if len(b) == 0 {
		return head{}, nil
	}
	switch kind := Kind(b[0]); kind {
	case Simple, Error, Double, Boolean, Null:
		return readTextHead(kind, b)
	case Integer, Bulk, verbatim, Array, Set, Map, Push:
		return readNumberHead(kind, b)
	default:
		return head{}, ProtocolError(fmt.Sprintf("a reply cannot start with %+q", b[0]))
	}
}

func readTextHead(kind Kind, b []byte) (head, error) {
	end := bytes.IndexByte(b, '\n')
	if end < 0 && len(b) <= MaxCommand {
		return head{}, nil
	}
	if end < 2 || b[end-1] != '\r' {
		return head{}, ProtocolError("a line does not end in CRLF")
	}
	h := head{kind: kind, text: span{1, end - 1}, size: end + 1}
	if kind == Boolean && b[1] == 't' {
		h.number = 1
	}
	return h, nil
}

func readNumberHead(kind Kind, b []byte) (head, error) {
	n, size, ok := numberLine(b)
	switch {
	case !ok || kind != Integer && (n < -1 || n > MaxReply):
		return head{}, ProtocolError("invalid number or length")
	case size == 0 || kind == Integer:
		return head{kind: kind, number: n, size: size}, nil
	case n == -1:
		return head{kind: Null, size: size}, nil
	case kind == Map:
		return head{kind: kind, elems: 2 * int(n), size: size}, nil
	case isAggregate(kind):
		return head{kind: kind, elems: int(n), size: size}, nil
	}
	text := span{size, size + int(n)}
	if len(b) < text.end+2 {
		return head{}, nil
	}
	if kind == verbatim {
		text.start = min(text.start+len(verbatimFormat), text.end)
	}
	return head{kind: Bulk, text: text, size: text.end + 2}, nil
}
