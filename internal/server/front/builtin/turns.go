package builtin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/internal/acl"
)

// TurnWait is how long work waits for its turn. It then gets TRYAGAIN.
const TurnWait = 500 * time.Millisecond

// Turns limits the work that runs at once. One user may have or await only half of them, so it cannot shut others out.
type Turns struct {
	all  *semaphore.Weighted
	half int64
	// byUser has a semaphore for the name of each user that has taken a turn.
	byUser sync.Map
}

// NewTurns returns so many.
func NewTurns(count int64) *Turns {
	return &Turns{all: semaphore.NewWeighted(count), half: (count + 1) / 2}
}

// Limit makes w take its turn.
func (t *Turns) Limit(user *acl.User, w Work) Work {
	if user == acl.Anyone { // There is no other.
		return holding(w, t.all)
	}
	own, _ := t.byUser.LoadOrStore(user.Name(), semaphore.NewWeighted(t.half))
	return holding(w, own.(*semaphore.Weighted), t.all)
}

func holding(w Work, needs ...*semaphore.Weighted) Work {
	return func(ctx context.Context) ([]byte, error) {
		waiting, cancel := context.WithTimeout(ctx, TurnWait)
		defer cancel()
		for _, turns := range needs {
			if turns.Acquire(waiting, 1) != nil {
				return nil, Refusal(ErrOverloaded)
			}
			defer turns.Release(1)
		}
		return w(ctx)
	}
}
