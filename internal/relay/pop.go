package relay

import (
	"slices"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// A client makes a blocking pop of two commands: the pop itself with the timeout AtOnce, under an id, and a REG.WAIT for a turn at its keys.
// So no write is under way while it waits, and no id grows old.

const (
	// AtOnce is the timeout with which a pop that has an id does not block.
	AtOnce = "0.001"
	// Forever stands for the timeout 0.
	Forever = 30 * 365 * 24 * time.Hour
	// GivenIDWait is the longest that a pop under its caller's own id waits, before its one try. It may be a repeat, whose element is gone.
	GivenIDWait = 5 * time.Second
)

// IsBlockingPop takes words without ONCE.
func IsBlockingPop(words []string) bool {
	return len(words) > 2 && resp.Is(words[0], "blpop", "brpop", "bzpopmin", "bzpopmax", "blmove", "brpoplpush")
}

// WithoutBlocking returns a copy of a blocking pop's words that does not.
func WithoutBlocking(words []string) []string {
	return append(slices.Clip(words[:len(words)-1]), AtOnce)
}

// SourcesOf returns the keys from which a blocking pop takes.
func SourcesOf(words []string) []string {
	if resp.Is(words[0], "blmove", "brpoplpush") {
		return words[1:2]
	}
	return words[1 : len(words)-1]
}

// TurnAt returns the REG.WAIT for a turn at any of some keys.
func TurnAt(keys []string, timeout time.Duration) []string {
	millis := (max(timeout, 0) + time.Millisecond - 1).Milliseconds()
	return append([]string{"REG.WAIT", keys[0], "0", strconv.FormatInt(millis, 10), "TURN"}, keys[1:]...)
}
