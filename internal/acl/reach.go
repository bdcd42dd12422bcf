package acl

import "github.com/regrid/regrid/internal/wire"

// Reach is a user's rights to keys and to publish, in a form that can be sent. A script takes it to its
// keys' owner, which knows no users, and which alone learns what further keys the script names.
type Reach []byte

func reachOf(keys []pattern) (reach Reach) {
	for _, p := range keys {
		reach = wire.AppendBytes(append(reach, byte(p.access)), p.text)
	}
	return reach
}

// publishing has a further kind of Access for each command that Publishes. Only a Reach has those.
var publishing = map[Command]Access{Named("publish"): Write << 1, Named("spublish"): Write << 2}

// publishable returns the user's channels, with those kinds.
func (u *User) publishable() (patterns []pattern) {
	var access Access
	for c, kind := range publishing {
		if u.granted[c] { // Listed scripts may, though their user may not.
			access |= kind
		}
	}
	if len(u.channels) == 0 {
		return []pattern{newPattern("*", access)}
	}
	for _, p := range u.channels {
		patterns = append(patterns, patternOf(p.text, access))
	}
	return patterns
}

// MayPublish is for a command that Publishes. The user must also be allowed to write the channel, as a key.
func (reach Reach) MayPublish(c Command, channel []byte) bool {
	return reach.Allows(channel, publishing[c])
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
