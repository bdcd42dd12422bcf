package stats

// User is what one user has had of a node.
type User struct {
	// Waits has its answered operations, from when they were read.
	Waits Histogram
	// Refusals counts its TRYAGAIN and OOM.
	Refusals uint64
	// RequestBytes and ReplyBytes are those of its answered operations, as nodes encode them.
	RequestBytes, ReplyBytes uint64
}

// Add adds other's counts.
func (u *User) Add(other *User) {
	u.Waits.add(&other.Waits)
	u.Refusals += other.Refusals
	u.RequestBytes += other.RequestBytes
	u.ReplyBytes += other.ReplyBytes
}

// ByUser is indexed by the users' numbers.
type ByUser []User

// Of makes room for a user if need be.
func (b *ByUser) Of(index int) *User {
	if index >= len(*b) {
		*b = append(*b, make(ByUser, index+1-len(*b))...)
	}
	return &(*b)[index]
}
