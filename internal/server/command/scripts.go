package command

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wire"
)

// Limits of a node's scripts. Beyond them it forgets the oldest of the user who has most, and must
// be told it again, by a client or by the cluster.
const (
	maxScripts     = 4096
	maxScriptBytes = 16 << 20
)

// Scripts is one user's part in a node's memory of scripts by SHA-1. Any user may run what another has loaded.
// An operation carries its script's source, so no other node needs to know it. The zero value is ready,
// and it is safe for concurrent use.
type Scripts struct {
	// shared is nil in the first of a node's, which has the store.
	shared *scriptStore
	first  scriptStore

	// The store's lock guards these.
	kept   map[script.Digest]bool
	oldest []script.Digest
	bytes  int
	// recent has remembered sources by a quick hash, so that an EVAL of one needs no SHA-1 or lock.
	recent [64]atomic.Pointer[known]
}

// known is a script that a node remembers. It never changes.
type known struct {
	source []byte
	digest script.Digest
	roams  bool
}

// scriptStore has the scripts that any user keeps.
type scriptStore struct {
	mu      sync.RWMutex
	sources map[script.Digest]*known
	bytes   int
	byUser  map[string]*Scripts
	// keepers are those who have ever kept one.
	keepers []*Scripts
}

func (s *Scripts) store() *scriptStore { return cmp.Or(s.shared, &s.first) }

// Of returns another user's part in the same memory.
func (s *Scripts) Of(user string) *Scripts {
	all := s.store()
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byUser == nil {
		all.byUser = map[string]*Scripts{}
	}
	if all.byUser[user] == nil {
		all.byUser[user] = &Scripts{shared: all}
	}
	return all.byUser[user]
}

// Load remembers a script that compiles, and returns its SHA-1 in hex. It may have to
// compile, which takes up to a few milliseconds.
func (s *Scripts) Load(source []byte) (string, error) {
	if err := script.Check(source); err != nil {
		return "", err
	}
	digest, _ := s.remember(source)
	return string(digest[:]), nil
}

// Remember is Load for a script that is known to compile.
func (s *Scripts) Remember(source []byte) { s.remember(source) }

func (s *Scripts) remember(source []byte) (script.Digest, *known) {
	digest := script.DigestOf(source)
	k := s.find(digest)
	if k == nil {
		k = &known{bytes.Clone(source), digest, roams(source)}
	}
	s.add(digest, k)
	return digest, k
}

func (s *Scripts) recentPlace(source []byte) *atomic.Pointer[known] {
	return &s.recent[xxh3.Hash(source)%uint64(len(s.recent))]
}

func (s *Scripts) add(digest script.Digest, k *known) {
	all, source := s.store(), k.source
	all.mu.Lock()
	defer all.mu.Unlock()
	if s.kept[digest] {
		s.recentPlace(source).Store(k)
		return
	}
	if all.sources == nil {
		all.sources = map[script.Digest]*known{}
	}
	if all.sources[digest] == nil {
		all.sources[digest], all.bytes = k, all.bytes+len(source)
	}
	if s.kept == nil {
		s.kept, all.keepers = map[script.Digest]bool{}, append(all.keepers, s)
	}
	s.kept[digest], s.oldest, s.bytes = true, append(s.oldest, digest), s.bytes+len(source)
	for len(all.sources) > maxScripts || all.bytes > maxScriptBytes {
		slices.MaxFunc(all.keepers, func(a, b *Scripts) int { return a.weight() - b.weight() }).forgetOldest()
	}
}

// weight goes by the limit of which the user takes more.
func (s *Scripts) weight() int { return max(s.bytes, len(s.oldest)*(maxScriptBytes/maxScripts)) }

// forgetOldest leaves the script to any other user who keeps it.
func (s *Scripts) forgetOldest() {
	all, digest := s.store(), s.oldest[0]
	source := all.sources[digest].source
	s.recentPlace(source).Store(nil)
	s.oldest, s.bytes = s.oldest[1:], s.bytes-len(source)
	if delete(s.kept, digest); !slices.ContainsFunc(all.keepers, func(other *Scripts) bool { return other.kept[digest] }) {
		delete(all.sources, digest)
		all.bytes -= len(source)
	}
}

// Exists reports whether the script with this SHA-1 is remembered, and compiles.
// Like Load, it may have to compile.
func (s *Scripts) Exists(sha []byte) bool {
	k := s.find(DigestNamed(sha))
	return k != nil && script.Check(k.source) == nil
}

// MustCompile reports whether Exists would have to compile.
func (s *Scripts) MustCompile(sha []byte) bool {
	k := s.find(DigestNamed(sha))
	return k != nil && !script.Cached(k.source)
}

// Flush forgets the scripts of all users.
func (s *Scripts) Flush() { s.flush(func(*Scripts) bool { return true }) }

// FlushOwn forgets those that only this user keeps.
func (s *Scripts) FlushOwn() { s.flush(func(keeper *Scripts) bool { return keeper == s }) }

func (s *Scripts) flush(of func(*Scripts) bool) {
	all := s.store()
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, keeper := range all.keepers {
		for of(keeper) && len(keeper.oldest) > 0 {
			keeper.forgetOldest()
		}
	}
}

// DigestNamed returns one that no script has, if sha is of another length.
func DigestNamed(sha []byte) (digest script.Digest) {
	if len(sha) == len(digest) {
		copy(digest[:], sha)
		lower(digest[:])
	}
	return digest
}

// find returns nil for a script that is not remembered.
func (s *Scripts) find(digest script.Digest) *known {
	all := s.store()
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.sources[digest]
}

// resolve returns the script that an EVAL or an EVALSHA names. It does not compile:
// the owner does, and answers with the error if there is one.
func (s *Scripts) resolve(form form, arg []byte) (*known, error) {
	if form == formEval {
		if len(arg) > script.MaxSource {
			return nil, script.ErrTooLong
		}
		k := s.recentPlace(arg).Load()
		if k == nil || !bytes.Equal(k.source, arg) {
			_, k = s.remember(arg)
		}
		return k, nil
	}
	if k := s.find(DigestNamed(arg)); k != nil {
		return k, nil
	}
	return nil, ErrNoScript
}

// parseEval gives EVAL and EVALSHA of one script the same operation, so that a
// retry with an id may use either.
func (s *Spec) parseEval(id op.ID, args [][]byte, buf []byte, scripts *Scripts) (Parsed, error) {
	o, p := s.base, Parsed{Write: s.Write, HasID: id != op.ID{}, Right: s.right}
	keys, err := scriptKeys(args)
	switch {
	case err != nil:
		return Parsed{}, BadArgument{err}
	case len(keys) > 0:
		p.Key = keys[0]
	default:
		o.Flags, p.Write, p.Keyless = o.Flags|op.NoKey, p.HasID, true
	}
	// A script without a key needs no access, unless it leaves a receipt in the empty key.
	if p.Write {
		p.Access = acl.ReadWrite
	} else if len(keys) > 0 {
		p.Access = acl.Read
	}
	if len(keys) > 1 {
		if err := list(keys, p.Access, &o, &p); err != nil {
			return Parsed{}, err
		}
	}
	switch k, err := scripts.resolve(s.form, args[1]); {
	case errors.Is(err, ErrNoScript): // It may have run under an id before the script was forgotten.
		digest := DigestNamed(args[1])
		o.Code, o.Value, p.Script, p.LacksScript = op.Recall, digest[:], &digest, true
	case err != nil:
		return Parsed{}, err
	default:
		o.Value, p.Script, p.Roams = k.source, &k.digest, k.roams && !p.Keyless
	}
	var room [256]byte
	o.ID, o.Items = id, room[:0]
	for _, arg := range args[3+len(keys):] {
		o.Items = wire.AppendBytes(o.Items, arg)
	}
	p.Op = o.Append(buf)
	return p, nil
}

func scriptKeys(args [][]byte) ([][]byte, error) {
	switch count, err := op.IntArg(args[2]); {
	case err != nil:
		return nil, err
	case count < 0:
		return nil, errNegativeKeys
	case count > int64(len(args)-3):
		return nil, errTooFewArgs
	default:
		return args[3 : 3+count], nil
	}
}

// CallSelect checks a script's SELECT, with which some begin.
func CallSelect(args [][]byte) error {
	if len(args) != 2 || string(args[1]) != "0" {
		return ErrDatabase
	}
	return nil
}

// memoryUsage is for a script's MEMORY USAGE, without its first word.
var memoryUsage = Spec{Name: "usage", Arity: 2, FirstKey: 1, LastKey: 1, KeyStep: 1, right: acl.Named("exists"), base: op.Op{Code: op.Get, Shape: op.Usage}}

func isMemoryUsage(args [][]byte) bool {
	return (len(args) == 3 || len(args) == 5 && Is(args[3], "samples")) && Is(args[0], "memory") && Is(args[1], "usage")
}

// ParseCall parses what a script passes to redis.call: a command, of which args[0] is the name.
// The caller must check that its keys are the script's.
func ParseCall(args [][]byte, buf []byte) (Parsed, error) {
	s := Lookup(args[0])
	if s == nil && isMemoryUsage(args) {
		s, args = &memoryUsage, args[1:3]
	}
	switch {
	case s == nil:
		return Parsed{}, fmt.Errorf("ERR Unknown command called from script: '%s'", printable(args[0]))
	case !s.takes(len(args)) && s.base.Code == op.Check:
		return Parsed{}, errCheckArity
	case !s.takes(len(args)):
		return Parsed{}, errCallArity
	case !s.right.IsCallable():
		return Parsed{}, errCallNotAllowed
	}
	switch p, err := s.Parse(args, buf, nil); {
	case p.NeedsAdmin:
		return Parsed{}, errCallNeedsAdmin
	case errors.Is(err, ErrCrossSlot):
		return Parsed{}, ErrOtherKey
	case err != nil:
		return p, err
	case p.Blocks:
		p.Right = lpopRight
		return p, nil
	case p.Awaits == AnyKey:
		return Parsed{}, errCallNotAllowed
	default:
		op.Restrain(p.Op[len(buf):]) // An owner does not know which keys the user may write.
		return p, nil
	}
}

// Roams answers COMMAND ROAMS, whose arguments are EVAL and a source, or EVALSHA and a digest. It is not sure of a script that is not remembered.
func (s *Scripts) Roams(name, text []byte) (roaming, sure bool, err error) {
	switch {
	case Is(name, "evalsha"):
		k := s.find(DigestNamed(text))
		return k != nil && k.roams, k != nil, nil
	case !Is(name, "eval"):
		return false, false, errSyntax
	}
	return len(text) <= script.MaxSource && roams(text), true, nil
}
