package acl

import "github.com/regrid/regrid/internal/wire"

// Reach is a user's rights to keys, in a form that can be sent. A script takes it to its
// keys' owner, which knows no users, and which alone learns what further keys the script names.
type Reach []byte

func reachOf(keys []pattern) (reach Reach) {
	for _, p := range keys {
		reach = wire.AppendBytes(append(reach, byte(p.access)), p.text)
	}
	return reach
}

// Reach must not be changed.
func (u *User) Reach() Reach { return u.reach }

// Allows is User.MayUse.
func (reach Reach) Allows(key []byte, needed Access) bool {
	patterns := make([]pattern, 0, 8)
	for r := wire.NewReader(reach); r.Len() > 0 && r.Err() == nil; {
		access := Access(r.Byte())
		patterns = append(patterns, patternOf(r.Bytes(), access))
	}
	return grants(patterns, needed, key)
}
