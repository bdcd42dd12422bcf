// Package share keeps one user from taking the last of something that all users of a node share.
package share

// mostOverFree is how many times as much as it leaves free a user may hold. So one alone gets seven eighths.
const mostOverFree = 7

// Anyone is the user of a node without credentials. There is no other, so it may take all.
const Anyone = ""

// Pool counts what each user holds of one thing. The zero value is empty. It is not safe for concurrent use.
type Pool struct {
	total int64
	held  map[string]int64
}

// Total is what all users hold.
func (p *Pool) Total() int64 { return p.total }

// Of is what one user holds.
func (p *Pool) Of(user string) int64 { return p.held[user] }

// Allows reports whether a user may take so much more. It must leave a seventh of what it has, and
// as much again as it takes, unless it has less than that.
func (p *Pool) Allows(user string, more, limit int64) bool {
	var owed int64
	if held := p.held[user]; held > 0 && user != Anyone {
		owed = max(min(more, held), held/mostOverFree)
	}
	return more <= 0 || p.total+more+owed <= limit
}

// Add counts what a user takes, or gives back if it is negative.
func (p *Pool) Add(user string, amount int64) {
	if p.held == nil {
		p.held = map[string]int64{}
	}
	p.total += amount
	if p.held[user] += amount; p.held[user] == 0 {
		delete(p.held, user)
	}
}
