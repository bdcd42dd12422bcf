package bar

import (
	"hash/maphash"
	"slices"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/script"
)

// maxClaimed bounds the keys of a claim. It is more than one command has, and more stand for all keys.
const maxClaimed = 1 << 15

// Likeness is the same for calls of one command or script, and for transactions of the same ones. A write does not destroy
// what one that is like it has failed to show, since it shows that itself. Zero is like nothing.
type Likeness uint64

func (l Likeness) is(other Likeness) bool { return l != 0 && l == other }

var seed = maphash.MakeSeed()

// These replace a key without telling of it.
var renameRight, copyRight = acl.Named("rename"), acl.Named("copy")

// LikenessOf takes any command but a transaction.
func LikenessOf(p *command.Parsed) Likeness {
	switch {
	case p.Script != nil:
		return likenessOfScript(*p.Script)
	case p.Right == renameRight:
		return 0
	case p.Right == copyRight:
		return Likeness(keyOf(p.Key)) // Copies of one source leave it as it is.
	}
	return 1 + Likeness(p.Right)
}

func likenessOfScript(digest script.Digest) Likeness { return Likeness(maphash.Bytes(seed, digest[:])) }

// key is a hash of a key's name, above its slot. Keys that share one only wait or are refused needlessly.
type key uint64

const slotMask = keyslot.Count - 1

func keyOf(name []byte) key {
	return key(maphash.Bytes(seed, name)|1<<63)&^slotMask | key(keyslot.Of(name))
}

// These stand for any key of k's slot, and for all of them.
func (k key) someOfSlot() key { return k & slotMask }
func (k key) wholeSlot() key  { return k&slotMask | keyslot.Count }

// Claim is what one command does, and with which keys. The zero value does nothing.
type Claim struct {
	Role Role
	Like Likeness
	// Place is its number among its connection's commands.
	Place uint64
	// Roams says that it may use any key of its keys' slots, and Everything any key at all.
	Roams, Everything bool
	keys              []key
}

// Reset empties it.
func (c *Claim) Reset() { *c = Claim{keys: emptied(c.keys)} }

// emptied keeps only a little room.
func emptied(keys []key) []key {
	const kept = 16
	if cap(keys) > kept {
		return nil
	}
	return keys[:0]
}

// Bytes is the memory that its keys take.
func (c *Claim) Bytes() int { return 8 * cap(c.keys) }

// AddKey adds one, which it may have already.
func (c *Claim) AddKey(name []byte) {
	if len(c.keys) == maxClaimed {
		c.Everything = true
	} else if len(name) <= op.MaxKey {
		c.keys = append(c.keys, keyOf(name))
	}
}

// AddKeys adds those of an operation.
func (c *Claim) AddKeys(first, encoded []byte) {
	c.AddKey(first)
	for name := range op.OtherKeys(encoded) {
		c.AddKey(name)
	}
}

// AddStep makes it the claim of a transaction with one more step. That has only the keys of steps that tell.
func (c *Claim) AddStep(step *command.Parsed) {
	role := RoleOf(step)
	c.Role |= role &^ Takes
	c.Like = c.Like*1099511628211 + LikenessOf(step) + 1<<8
	if role.Has(Tells) {
		c.Roams = c.Roams || step.Roams
		c.AddKeys(step.Key, step.Op)
	}
}

// AddWords is for a command that has not been parsed. Any of its arguments may be a key.
func (c *Claim) AddWords(args [][]byte) {
	if len(args) > 2 && command.Is(args[0], "once") {
		args = args[2:]
	}
	spec := command.Lookup(args[0])
	right, known := rights[spec]
	if known && !roles[right].Has(Tells) && !slices.ContainsFunc(args[1:], func(word []byte) bool { return command.Is(word, "get") }) {
		return
	}
	switch c.Role |= Tells; {
	case !known:
	case spec.FirstKey > 0 || len(args) < 2:
		c.Like += 1 + Likeness(right)
	case command.Is(args[0], "eval") || command.Is(args[0], "eval_ro"):
		c.Like, c.Roams = c.Like+likenessOfScript(script.DigestOf(args[1])), true
	default:
		c.Like, c.Roams = c.Like+likenessOfScript(command.DigestNamed(args[1])), true
	}
	for _, word := range args[1:] {
		c.AddKey(word)
	}
}

// MayTell reports whether a command may, of which only the name is known. An empty one is not known either.
func MayTell(name []byte) bool {
	right, known := rights[command.Lookup(name)]
	return !known || roles[right].Has(Tells)
}
