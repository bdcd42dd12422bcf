package creds

import "crypto/subtle"

// Role is what a client may do. Each includes those before it.
type Role uint8

// The roles.
const (
	NoRole Role = iota
	ReadOnly
	ReadWrite
	Admin
)

func (r Role) String() string {
	return [...]string{"no", "read-only", "read-write", "admin"}[r]
}

// Authenticate returns the role whose password was given. The user name plays no
// part, because many Redis clients cannot send one.
func (p Passwords) Authenticate(_, password string) Role {
	matches := func(secret string) bool {
		return secret != "" && subtle.ConstantTimeCompare([]byte(password), []byte(secret)) == 1
	}
	switch {
	case matches(p.Admin):
		return Admin
	case matches(p.Writer):
		return ReadWrite
	case matches(p.Reader):
		return ReadOnly
	}
	return NoRole
}
