package creds

import (
	"crypto/subtle"

	"github.com/regrid/regrid/internal/front"
)

// Authenticate returns the role whose password was given. The user name plays no
// part, because many Redis clients cannot send one.
func (p Passwords) Authenticate(_, password string) front.Role {
	matches := func(secret string) bool {
		return secret != "" && subtle.ConstantTimeCompare([]byte(password), []byte(secret)) == 1
	}
	switch {
	case matches(p.Admin):
		return front.Admin
	case matches(p.Writer):
		return front.ReadWrite
	case matches(p.Reader):
		return front.ReadOnly
	}
	return front.NoRole
}
