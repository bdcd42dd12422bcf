package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// maxUsers bounds those of a report, and of a status.
const maxUsers = 20

// User is what one user has had in the last few seconds.
type User struct {
	Name             string  `json:"name"`
	PerSecond        float64 `json:"perSecond"`
	RefusedPerSecond float64 `json:"refusedPerSecond"`
	MeanWaitSeconds  float64 `json:"meanWaitSeconds"`
	// BytesPerSecond is that of its requests and replies.
	BytesPerSecond float64 `json:"bytesPerSecond"`
}

// Traffic words the bytes a second.
func (u User) Traffic() string { return Size(int64(u.BytesPerSecond)) }

// MeanWait words that.
func (u User) MeanWait() string { return fmt.Sprintf("%.1f ms", 1000*u.MeanWaitSeconds) }

// Busiest returns those who have asked for most, in that order.
func Busiest(users []User) []User {
	slices.SortFunc(users, func(a, b User) int {
		return cmp.Or(cmp.Compare(b.PerSecond+b.RefusedPerSecond, a.PerSecond+a.RefusedPerSecond), cmp.Compare(a.Name, b.Name))
	})
	return users[:min(len(users), maxUsers)]
}

func (s Survey) users() []User {
	sums := map[string]User{}
	for _, r := range s.Reports {
		for _, u := range r.Users {
			sum := sums[u.Name]
			sum.Name, sum.PerSecond, sum.RefusedPerSecond = u.Name, sum.PerSecond+u.PerSecond, sum.RefusedPerSecond+u.RefusedPerSecond
			if sum.BytesPerSecond += u.BytesPerSecond; sum.PerSecond > 0 {
				sum.MeanWaitSeconds += (u.MeanWaitSeconds - sum.MeanWaitSeconds) * u.PerSecond / sum.PerSecond
			}
			sums[u.Name] = sum
		}
	}
	return Busiest(slices.Collect(maps.Values(sums)))
}

func (s *Status) renderUsers(out io.Writer) {
	if len(s.Users) == 0 {
		return
	}
	fmt.Fprintln(out, "USER\tOPS/S\tREFUSED/S\tMEAN WAIT\tBYTES/S")
	for _, u := range s.Users {
		fmt.Fprintf(out, "%s\t%.0f\t%.0f\t%s\t%s\n", u.Name, u.PerSecond, u.RefusedPerSecond, u.MeanWait(), u.Traffic())
	}
	fmt.Fprintln(out)
}
