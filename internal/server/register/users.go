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

// reachNote takes its place once a script has found further keys. Only a user with the same reach is sure to see those.
func reachNote(o *op.Op) []byte {
	keys, reach := sha256.Sum256(o.Keys), sha256.Sum256(o.Reach())
	sum := sha256.Sum256(append(keys[:], reach[:]...))
	return append([]byte{op.TagKeys}, sum[:keysNoteSize-1]...)
}

func (r *Register) withKeysNote(o *op.Op, reply []byte) []byte {
	switch {
	case o.ID.User == 0 || o.Keys == nil:
		return reply
	case r.group != nil && r.group.reached:
		return append(reachNote(o), reply...)
	}
	return append(keysNote(o), reply...)
}

// signatureBytes is what an operation's receipt holds for the sake of its user.
func signatureBytes(o *op.Op) int {
	if o.ID.User == 0 || o.Keys == nil {
		return userBytes(o.ID.User)
	}
	return receiptUser + keysNoteSize
}

// mayBeShownTo takes an operation of another user than the receipt's.
func (r receipt) mayBeShownTo(o *op.Op) bool {
	if r.user() == 0 || o.ID.Sight == op.SeesAll {
		return true
	}
	sameKeys := bytes.Equal(r.keysNote(), keysNote(o)) || bytes.Equal(r.keysNote(), reachNote(o))
	return o.Code != op.Resolve && o.ID.Sight == op.SeesNamed && sameKeys
}
