package regridredis

import (
	"crypto/sha1"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"time"
)

// command is a command's words. Its methods say what must be known to send it again safely.
type command []string

const (
	// walkTime is how long the commands that visit every slot may take.
	walkTime   = time.Minute
	maxScripts = 1024
)

func (c command) word(position int) string {
	if position < len(c) {
		return c[position]
	}
	return ""
}

func (c command) lower(position int) string { return strings.ToLower(c.word(position)) }

// inner returns the command without any ONCE id before it.
func (c command) inner() command {
	if c.lower(0) == "once" && len(c) > 2 {
		return c[2:]
	}
	return c
}

func (c command) isScript() bool { return strings.HasPrefix(c.lower(0), "eval") }

// nameWithSource returns what a command that names a script's digest is called once it is spelled out, and "" for any other.
func (c command) nameWithSource() string {
	if name := c.inner().lower(0); name == "evalsha" || name == "evalsha_ro" {
		return strings.Replace(name, "sha", "", 1)
	}
	return ""
}

// hold returns how long a healthy node may hold the reply back.
func (c command) hold() time.Duration {
	switch c.lower(0) {
	case "dbsize", "flushall", "flushdb", "regrid":
		return walkTime
	}
	return 0
}

// isSurvey reports whether a command may take long, and changes nothing.
func (c command) isSurvey() bool {
	return c.lower(0) == "dbsize" || c.lower(0) == "regrid" && slices.Contains([]string{"status", "hello", "claimed"}, c.lower(1))
}

// asksForRoutes reports whether a cluster client learns from the reply where to send each key.
func (c command) asksForRoutes() bool {
	return len(c) == 2 && c.lower(0) == "cluster" && (c.lower(1) == "slots" || c.lower(1) == "shards")
}

// setsUp reports whether a command changes the state of its connection.
func (c command) setsUp() bool {
	name := c.lower(0)
	if name == "client" {
		return c.lower(1) == "setname" || c.lower(1) == "setinfo"
	}
	return name == "auth" || name == "reset" || name == "hello" && len(c) > 1
}

// greets reports whether go-redis sends such a command by itself, on a new connection that has had a HELLO or not.
func (c command) greets(first bool) bool {
	switch c.lower(0) {
	case "hello":
		return first
	case "client":
		return c.setsUp() || c.lower(1) == "maint_notifications"
	}
	return c.lower(0) == "readonly"
}

func (c command) isSubscription() bool {
	return slices.Contains([]string{"subscribe", "ssubscribe", "psubscribe", "unsubscribe", "sunsubscribe", "punsubscribe"}, c.lower(0))
}

// standsAlone reports whether a command needs a batch of its own, since later ones depend on it or it takes long.
func (c command) standsAlone() bool {
	return c.setsUp() || c.isSubscription() || c.hold() > 0 || c.lower(0) == "watch" || c.lower(0) == "reg.wait"
}

// scripts remembers scripts, since the node that takes over from another may never have seen them.
type scripts struct {
	mu      sync.Mutex
	sources map[string]string
}

// spellOut turns EVALSHA into EVAL if it can. The two count as one command under an id.
func (s *scripts) spellOut(c command) {
	c = c.inner()
	switch name := c.lower(0); {
	case name == "eval" || name == "eval_ro":
		s.remember(c.word(1))
	case name == "script" && c.lower(1) == "load":
		s.remember(c.word(2))
	case c.isScript():
		s.mu.Lock()
		defer s.mu.Unlock()
		if source, ok := s.sources[c.lower(1)]; ok {
			c[0], c[1] = strings.Replace(name, "sha", "", 1), source
		}
	}
}

// vouch corrects the reply to SCRIPT EXISTS. A script whose source is not held here may be missing at the next node.
func (s *scripts) vouch(digests command, reply string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	lines := strings.Split(reply, "\r\n")
	for i, line := range lines[1:] {
		if _, held := s.sources[digests.lower(i)]; line == ":1" && !held {
			lines[i+1] = ":0"
		}
	}
	return strings.Join(lines, "\r\n")
}

func (s *scripts) remember(source string) {
	digest := sha1.Sum([]byte(source))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sources == nil || len(s.sources) >= maxScripts {
		s.sources = map[string]string{}
	}
	s.sources[hex.EncodeToString(digest[:])] = strings.Clone(source)
}
