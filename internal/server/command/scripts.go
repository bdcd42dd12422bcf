package command

import (
	"bytes"
	"sync"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wire"
)

// Limits of a Scripts. Beyond them it forgets the oldest script, and a client
// that gets NOSCRIPT sends it again.
const (
	maxScripts     = 4096
	maxScriptBytes = 16 << 20
)

// Scripts is one node's memory of scripts by SHA-1. An operation carries its
// script's source, so no other node needs to know it. The zero value is ready,
// and it is safe for concurrent use.
type Scripts struct {
	mu      sync.RWMutex
	sources map[script.Digest][]byte
	oldest  []script.Digest
	bytes   int
}

// Sources is where Parse finds and leaves scripts: a Scripts, or a Ration of one.
type Sources interface {
	load(source []byte) (script.Digest, error)
	source(sha []byte) ([]byte, bool)
}

// Load remembers a script that compiles, and returns its SHA-1 in hex.
func (s *Scripts) Load(source []byte) (string, error) { return inHex(s.load(source)) }

func inHex(digest script.Digest, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return string(digest[:]), nil
}

func (s *Scripts) load(source []byte) (script.Digest, error) { return s.loadIf(script.Check, source) }

func (s *Scripts) loadIf(check func([]byte) error, source []byte) (script.Digest, error) {
	digest := script.DigestOf(source)
	if _, ok := s.source(digest[:]); ok {
		return digest, nil
	}
	if err := check(source); err != nil {
		return digest, err
	}
	s.add(digest, source)
	return digest, nil
}

func (s *Scripts) add(digest script.Digest, source []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.sources[digest]; ok {
		return
	}
	if s.sources == nil {
		s.sources = map[script.Digest][]byte{}
	}
	s.sources[digest], s.oldest = bytes.Clone(source), append(s.oldest, digest)
	s.bytes += len(source)
	for len(s.oldest) > maxScripts || s.bytes > maxScriptBytes {
		s.bytes -= len(s.sources[s.oldest[0]])
		delete(s.sources, s.oldest[0])
		s.oldest = s.oldest[1:]
	}
}

// Exists reports whether the script with this SHA-1 is remembered.
func (s *Scripts) Exists(sha []byte) bool {
	_, ok := s.source(sha)
	return ok
}

// Flush forgets all scripts.
func (s *Scripts) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources, s.oldest, s.bytes = nil, nil, 0
}

func (s *Scripts) source(sha []byte) ([]byte, bool) {
	var digest script.Digest
	if len(sha) != len(digest) {
		return nil, false
	}
	for i, c := range sha {
		if c >= 'A' && c <= 'F' {
			c += 'a' - 'A'
		}
		digest[i] = c
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	source, ok := s.sources[digest]
	return source, ok
}

// resolve returns the source that an EVAL or an EVALSHA names.
func resolve(s Sources, form form, arg []byte) ([]byte, error) {
	if form == formEval {
		_, err := s.load(arg)
		return arg, err
	}
	source, ok := s.source(arg)
	if !ok {
		return nil, errNoScript
	}
	return source, nil
}

// parseEval gives EVAL and EVALSHA of one script the same operation, so that a
// retry with an id may use either.
func (s *Spec) parseEval(id op.ID, args [][]byte, buf []byte, scripts Sources) (Parsed, error) {
	o, p := s.base, Parsed{Write: s.Write, HasID: id != op.ID{}}
	keys, err := parseInt(args[2])
	switch {
	case err != nil:
		return Parsed{}, err
	case keys < 0:
		return Parsed{}, errNegativeKeys
	case keys > int64(len(args)-3):
		return Parsed{}, errTooFewArgs
	case keys > 1:
		return Parsed{}, ErrSeveralKeys
	case keys == 1:
		p.Key = args[3]
	default:
		o.Flags, p.Write = o.Flags|op.NoKey, p.HasID
	}
	if o.Value, err = resolve(scripts, s.form, args[1]); err != nil {
		return Parsed{}, err
	}
	var room [256]byte
	o.ID, o.Items = id, room[:0]
	for _, arg := range args[3+keys:] {
		o.Items = wire.AppendBytes(o.Items, arg)
	}
	p.Op = o.Append(buf)
	return p, nil
}

// ParseCall parses what a script passes to redis.call: a command, of which
// args[0] is the name, on the script's own key.
func ParseCall(args [][]byte, buf, key []byte) (Parsed, error) {
	s := Lookup(args[0])
	switch {
	case s == nil:
		return Parsed{}, errUnknownCall
	case s.form != formPlain || s.base.Code == op.Resolve:
		return Parsed{}, errCallNotAllowed
	}
	p, err := s.Parse(args, buf, nil)
	if err == nil && !bytes.Equal(p.Key, key) {
		return Parsed{}, ErrOtherKey
	}
	return p, err
}
