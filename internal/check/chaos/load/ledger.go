package load

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
)

// token is what one write appends to a ledger. Its text names it twice, so that
// halves of different tokens do not pass for a whole.
type token int32

const tokenSize = 16

func (t token) String() string { return fmt.Sprintf("<%07x%07x>", int32(t), int32(t)) }

func parseToken(text []byte) (token, bool) {
	head, tail := text[1:tokenSize/2], text[tokenSize/2:tokenSize-1]
	n, err := strconv.ParseUint(string(head), 16, 31)
	return token(n), err == nil && text[0] == '<' && text[tokenSize-1] == '>' && string(head) == string(tail)
}

var (
	errTorn      = errors.New("a script or transaction is not atomic")
	errRewritten = errors.New("the ledger's past has changed")
)

// ledger is what clients have learnt of a value that is only appended to. Each
// token has one place, and each place one token, for ever.
type ledger struct {
	mu sync.Mutex
	// places is indexed by token, and tokens by place. Both count from one, and
	// hold zero for what is not known.
	places []int32
	tokens []token
}

func (l *ledger) newToken() token {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places = append(l.places, 0)
	return token(len(l.places))
}

// appended takes the length that a write reported, and returns it in tokens.
func (l *ledger) appended(t token, length int64) (int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if length%tokenSize != 0 {
		return 0, errTorn
	}
	return length / tokenSize, l.learn(t, length/tokenSize)
}

// read takes a whole value, and returns its length in tokens.
func (l *ledger) read(value []byte) (count int64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; len(value) >= tokenSize; value = value[tokenSize:] {
		t, ok := parseToken(value[:tokenSize])
		count++
		if !ok {
			return 0, errTorn
		}
		if err := l.learn(t, count); err != nil {
			return 0, err
		}
	}
	if len(value) > 0 {
		return 0, errTorn
	}
	return count, nil
}

func (l *ledger) learn(t token, place int64) error {
	if sent := int64(len(l.places)); t < 1 || int64(t) > sent || place < 1 || place > sent {
		return fmt.Errorf("%w: token %d is at place %d, and %d were sent", errRewritten, t, place, sent)
	}
	for int64(len(l.tokens)) < place {
		l.tokens = append(l.tokens, 0)
	}
	knownPlace, knownToken := &l.places[t-1], &l.tokens[place-1]
	if (*knownPlace != 0 || *knownToken != 0) && *knownToken != t {
		return fmt.Errorf("%w: token %d is at place %d, but was at %d, and that place had token %d", errRewritten, t, place, *knownPlace, *knownToken)
	}
	*knownPlace, *knownToken = int32(place), t
	return nil
}
