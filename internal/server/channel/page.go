package channel

import "github.com/regrid/regrid/internal/op"

// Message is one that was published. It never changes, so all subscribers share it.
type Message struct {
	Number uint64
	// Sharded says that it is for SSUBSCRIBE.
	Sharded bool
	Data    []byte
}

// Page is the answer to a read of the messages after some number.
type Page struct {
	// The channel has those after Dropped, up to Last. Both are zero if there is no such channel.
	Dropped, Last uint64
	// Messages has the first of those that were asked for, if the page Reaches that number.
	Messages []Message
}

// Reaches reports whether the channel has all messages after a number.
func (p *Page) Reaches(number uint64) bool {
	return p.Last != 0 && p.Dropped <= number && number <= p.Last
}

// AppendListen encodes the write that makes a channel or keeps it. It needs no id, and gives a page without messages.
func AppendListen(dst []byte) []byte { return (&op.Op{Code: op.Listen}).Append(dst) }

// AppendRead encodes a read, which the owner may hold back while there is no message after that number.
func AppendRead(dst []byte, after uint64) []byte {
	return (&op.Op{Code: op.Wait, Shape: op.Messages, Version: after}).Append(dst)
}

// ParsePage reports false for a refusal. The messages share the reply's memory.
func ParsePage(reply []byte, after uint64) (p Page, ok bool) {
	parsed, err := op.ParseReply(reply)
	if err != nil || len(parsed.Items) < 2 {
		return p, err == nil && parsed.Kind == op.Nil
	}
	p = Page{uint64(parsed.Items[0].Int), uint64(parsed.Items[1].Int), make([]Message, len(parsed.Items)-2)}
	for i, body := range parsed.Items[2:] {
		if len(body.Text) == 0 {
			return Page{}, false
		}
		p.Messages[i] = Message{after + 1 + uint64(i), body.Text[0] == sharded, body.Text[1:]}
	}
	return p, true
}
