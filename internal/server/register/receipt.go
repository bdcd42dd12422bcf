package register

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
)

// receipt is the record of one operation, in its encoded form:
//
//	lane 8, form 1, id time 7, hash of the command 4, reply
//
// The form's top bit is op.ID.Acks, and the rest is the reply's length. If that is
// longReply, the length is in three bytes before the reply. The time's top bit is set for op.Acking.
// If the id has a user, op.TagUser and that user's 7 bytes precede the reply, and so does any note of other keys. They count in its length.
type receipt []byte

const (
	receiptFixed = 20
	receiptUser  = 8
	formAcks     = 0x80
	longReply    = 0x7f
	declared     = 1 << 63
	// maxIDTime is in the year 3111.
	maxIDTime = 1<<55 - 1
)

func appendReceipt(dst []byte, id *op.ID, hash uint32, reply []byte) []byte {
	size := userBytes(id.User) + len(reply)
	form := uint64(min(size, longReply))
	if id.Acks() {
		form |= formAcks
	}
	if id.Form == op.Acking {
		form |= declared
	}
	dst = binary.LittleEndian.AppendUint64(dst, id.Lane)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(id.Time)<<8|form)
	dst = binary.LittleEndian.AppendUint32(dst, hash)
	if size >= longReply {
		dst = append(dst, byte(size), byte(size>>8), byte(size>>16))
	}
	if id.User != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(id.User)<<8|op.TagUser)
	}
	return append(dst, reply...)
}

func userBytes(u op.User) int {
	if u == 0 {
		return 0
	}
	return receiptUser
}

// firstReceipt returns the receipt at the start of a list, or nil at its end.
func firstReceipt(list []byte) receipt {
	if len(list) < receiptFixed {
		return nil
	}
	size := int(list[8] & longReply)
	if size == longReply && len(list) > receiptFixed+3 {
		size = 3 + int(binary.LittleEndian.Uint32(list[receiptFixed-1:])>>8)
	}
	if size == 0 || receiptFixed+size > len(list) {
		return nil
	}
	return list[:receiptFixed+size]
}

func (r receipt) lane() uint64 { return binary.LittleEndian.Uint64(r) }
func (r receipt) acks() bool   { return r[8]&formAcks != 0 }
func (r receipt) time() int64  { return int64(binary.LittleEndian.Uint64(r[8:])>>8) & maxIDTime }
func (r receipt) hash() uint32 { return binary.LittleEndian.Uint32(r[16:]) }

func (r receipt) declared() bool { return binary.LittleEndian.Uint64(r[8:])&declared != 0 }

func (r receipt) setShortLength(n int) { r[8] = r[8]&formAcks | byte(n) }

func (r receipt) reply() []byte { return r[r.replyAt():] }

// These three say where a receipt's pieces begin. Those that it lacks are empty.

func (r receipt) userAt() int {
	if r[8]&longReply == longReply {
		return receiptFixed + 3
	}
	return receiptFixed
}

func (r receipt) noteAt() int {
	at := r.userAt()
	if at+receiptUser < len(r) && r[at] == op.TagUser {
		return at + receiptUser
	}
	return at
}

func (r receipt) replyAt() int {
	at := r.noteAt()
	if at+keysNoteSize < len(r) && r[at] == op.TagKeys {
		return at + keysNoteSize
	}
	return at
}

func (r receipt) keysNote() []byte { return r[r.noteAt():r.replyAt()] }

func (r receipt) user() op.User {
	if at := r.userAt(); at+receiptUser < len(r) && r[at] == op.TagUser {
		return op.User(binary.LittleEndian.Uint64(r[at:]) >> 8)
	}
	return 0
}

func (r receipt) ownLane() ownLane { return ownLane{r.lane(), r.user()} }

// receiptList is receipts laid end to end.
type receiptList []byte

// all yields each receipt with its offset.
func (list receiptList) all(yield func(int, receipt) bool) {
	for at := 0; ; {
		r := firstReceipt(list[at:])
		if r == nil || !yield(at, r) {
			return
		}
		at += len(r)
	}
}
