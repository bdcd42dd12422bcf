package register

import (
	"bytes"
	"crypto/sha256"

	"github.com/regrid/regrid/internal/op"
)

// This file decides who may get a reply to another user. The hash of the command cannot, since anyone can find a command with a given one.

// anothersID has the code that leaves an outcome open.
const anothersID = "IDEXPIRED the id's receipt is another user's; to get its reply, repeat the command as a user who may read its keys"

const keysNoteSize = 9

// keysNote stands for the keys that an operation names besides its first.
func keysNote(o *op.Op) []byte {
	if len(o.Keys) == 0 {
		return nil
	}
	sum := sha256.Sum256(o.Keys)
	return append([]byte{op.TagKeys}, sum[:keysNoteSize-1]...)
}

func withKeysNote(o *op.Op, reply []byte) []byte {
	if o.ID.User == 0 || len(o.Keys) == 0 {
		return reply
	}
	return append(keysNote(o), reply...)
}

// signatureBytes is what an operation's receipt holds for the sake of its user.
func signatureBytes(o *op.Op) int {
	if o.ID.User == 0 || len(o.Keys) == 0 {
		return userBytes(o.ID.User)
	}
	return receiptUser + keysNoteSize
}

// mayBeShownTo takes an operation of another user than the receipt's.
func (r receipt) mayBeShownTo(o *op.Op) bool {
	if r.user() == 0 || o.ID.Sight == op.SeesAll {
		return true
	}
	return o.Code != op.Resolve && o.ID.Sight == op.SeesNamed && bytes.Equal(r.keysNote(), keysNote(o))
}
