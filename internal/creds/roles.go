package creds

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
