package script

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/server/script/lua"
)

const (
	// MaxSource bounds a script. Its source travels with each run.
	MaxSource = 16 << 10
	// cachedSteps bounds the compiled scripts that a process keeps, by the work of
	// compiling them. A step makes under 32 bytes of code, so that is 16 MiB at most.
	cachedSteps = 1 << 19
	// entrySteps stands for the bytes of an entry itself.
	entrySteps = 16
)

// ErrTooLong refuses a script of more than MaxSource bytes.
var ErrTooLong = fmt.Errorf("ERR script is longer than %d bytes", MaxSource)

// Digest is a SHA-1 in lower-case hex.
type Digest [2 * sha1.Size]byte

// DigestOf returns the name by which EVALSHA knows a script.
func DigestOf(source []byte) Digest {
	if c := shared.find(source); c != nil && c != tooLong {
		return c.digest
	}
	return digestOf(source)
}

func digestOf(source []byte) (d Digest) {
	sum := sha1.Sum(source)
	hex.Encode(d[:], sum[:])
	return d
}

// Check returns the error line for a script that does not compile.
func Check(source []byte) error { return shared.get(source).err }

// Cached reports whether Check would be quick.
func Cached(source []byte) bool { return shared.find(source) != nil }

// compiled is the outcome of compiling a script. It never changes.
type compiled struct {
	source  string
	hash    uint64
	digest  Digest
	program *lua.Program
	err     error
	steps   int
}

func compile(source string) *compiled {
	c := &compiled{source: source, hash: xxh3.HashString(source), digest: digestOf([]byte(source))}
	var err error
	if c.program, c.steps, err = lua.Compile(source); err != nil {
		c.err = fmt.Errorf("ERR Error compiling script (new function): %w", err)
	}
	c.steps += entrySteps
	return c
}

// cache keeps compiled scripts, and drops the oldest. What it holds affects only speed.
type cache struct {
	mu       sync.RWMutex
	bySource map[string]*compiled
	oldest   []*compiled
	steps    int
}

var (
	shared  = cache{bySource: map[string]*compiled{}}
	tooLong = &compiled{err: ErrTooLong}
)

func (c *cache) find(source []byte) *compiled {
	if len(source) > MaxSource {
		return tooLong
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.bySource[string(source)]
}

func (c *cache) get(source []byte) *compiled {
	found := c.find(source)
	if found == nil {
		found = compile(string(source))
		c.add(found)
	}
	return found
}

func (c *cache) add(script *compiled) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bySource[script.source] != nil {
		return
	}
	c.bySource[script.source], c.oldest = script, append(c.oldest, script)
	for c.steps += script.steps; c.steps > cachedSteps; c.oldest = c.oldest[1:] {
		c.steps -= c.oldest[0].steps
		delete(c.bySource, c.oldest[0].source)
		c.oldest[0] = nil
	}
}
