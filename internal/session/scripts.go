package session

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

const (
	// A Hub remembers so many scripts, and so many bytes of them. Beyond that it starts afresh.
	maxScripts, maxScriptBytes = 1024, 16 << 20
	// rightTime is for how long a login is taken to have or lack the right to EVAL.
	rightTime = 10 * time.Second
)

// scripts remembers those that have been sent, since each key's owner must get them, and so must the node that takes over from it.
type scripts struct {
	mu sync.Mutex
	// sources is by digest, and digests by source.
	sources, digests map[string]string
	size             int
}

// right is a login's to a command that takes a script's source.
type right struct {
	denied  bool
	triedAt time.Time
}

func (all *scripts) remember(source string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if _, known := all.digests[source]; known {
		return
	}
	if all.size += len(source); all.sources == nil || len(all.sources) >= maxScripts || all.size > maxScriptBytes {
		all.sources, all.digests, all.size = map[string]string{}, map[string]string{}, len(source)
	}
	sum := sha1.Sum([]byte(source))
	digest, source := hex.EncodeToString(sum[:]), strings.Clone(source)
	all.sources[digest], all.digests[source] = source, digest
}

func (all *scripts) forget() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.sources, all.digests, all.size = nil, nil, 0
}

func (all *scripts) source(digest string) (source string, known bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	source, known = all.sources[strings.ToLower(digest)]
	return source, known
}

func (l *login) rightTo(name string) right {
	tried, _ := l.rights.Load(name)
	r, _ := tried.(right)
	return r
}

// unwrap returns a command without any ONCE and id before it.
func unwrap(name string, words []string) (string, []string) {
	if name == "once" && len(words) > 2 {
		return lower(words[2]), words[2:]
	}
	return name, words
}

// withSource returns what a command that names a script's digest is called once it is spelled out, and "" for any other.
func withSource(name string) string {
	switch name {
	case "evalsha":
		return "eval"
	case "evalsha_ro":
		return "eval_ro"
	}
	return ""
}

// spellOut turns EVALSHA into EVAL if it can. The two count as one command under an id. For a user who may not
// send that, it returns the script to load first.
func (s *Session) spellOut(name string, words []string) (load []string) {
	name, words = unwrap(name, words)
	if len(words) < 2 || name != "script" && !strings.HasPrefix(name, "eval") || s.join() != nil {
		return nil
	}
	scripts, spelled := &s.hub.scripts, withSource(name)
	switch {
	case spelled == "" && !s.isTrusted():
	case name == "eval" || name == "eval_ro":
		scripts.remember(words[1])
	case name == "script" && subcommand(words) == "load" && len(words) == 3:
		scripts.remember(words[2])
	case spelled != "":
		if source, known := scripts.source(words[1]); known && s.login.rightTo(spelled).denied {
			return []string{source}
		} else if known {
			words[0], words[1] = spelled, source
		}
	}
	return nil
}

// isTrusted keeps a stranger from crowding the scripts out.
func (s *Session) isTrusted() bool { return s.library != nil || s.login.relay.Welcome() }

// mustTryRight reports whether a node must be asked before a command is remembered or spelled out.
func (s *Session) mustTryRight(name string, words []string) bool {
	name, _ = unwrap(name, words)
	switch {
	case name != "script" && !strings.HasPrefix(name, "eval") || s.join() != nil:
		return false
	case withSource(name) != "":
		return time.Since(s.login.rightTo(withSource(name)).triedAt) > rightTime
	default:
		return !s.isTrusted()
	}
}

// tryRight runs an empty script, or only has the login judged.
func (s *Session) tryRight(words []string, deadline time.Time) {
	name, _ := unwrap(lower(words[0]), words)
	if name = withSource(name); name == "" {
		s.ask(deadline, "HELLO")
	} else if tried := s.ask(deadline, name, "", "0"); tried.Served {
		s.login.rights.Store(name, right{bytes.HasPrefix(tried.Reply, []byte("-NOPERM")), time.Now()})
	}
}

func (s *Session) scriptFlush(dst []byte, words []string, deadline time.Time) []byte {
	reply := s.ask(deadline, words...).Reply
	if !isError(reply) {
		s.hub.scripts.forget()
	}
	return append(dst, reply...)
}

// scriptExists goes by what is remembered here, since the node that is asked is not the one that will run the script. That only checks the right.
func (s *Session) scriptExists(dst []byte, words []string, deadline time.Time) []byte {
	if asked := s.ask(deadline, words...); isError(asked.Reply) {
		return append(dst, asked.Reply...)
	}
	dst = resp.AppendArray(dst, len(words)-2)
	for _, digest := range words[2:] {
		if _, known := s.hub.scripts.source(digest); known {
			dst = resp.AppendInt(dst, 1)
		} else {
			dst = resp.AppendInt(dst, 0)
		}
	}
	return dst
}
