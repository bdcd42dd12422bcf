package acl

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Limits of a users file.
const (
	maxUsers     = 4096
	maxNameBytes = 128
	// These bound the time that one command's check takes.
	maxPatterns, maxScripts = 256, 256
	// MaxPasswords bounds those of one user.
	MaxPasswords = 64
	maxRate      = 10_000_000
)

// Parse reads the lines of a users file. Its errors quote no word that might be a
// password, since the status and the log show them.
func Parse(lines []string) ([]*User, error) {
	var users []*User
	lineOf := map[string]int{}
	for i, line := range lines {
		words := strings.Fields(line)
		if len(words) == 0 || isComment(words[0]) {
			continue
		}
		u, err := parseLine(words)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		case lineOf[u.name] != 0:
			return nil, fmt.Errorf("line %d: the user %s is also on line %d", i+1, u.name, lineOf[u.name])
		case len(users) == maxUsers:
			return nil, fmt.Errorf("line %d: there may be at most %d users", i+1, maxUsers)
		}
		users, lineOf[u.name] = append(users, u), i+1
	}
	return users, nil
}

// isComment is false for a hash, which begins the rest of a line that was broken in two.
func isComment(first string) bool {
	rest, marked := strings.CutPrefix(first, "#")
	_, err := parseHash(rest)
	return marked && err != nil
}

func parseLine(words []string) (*User, error) {
	if len(words) < 2 || !strings.EqualFold(words[0], "user") {
		return nil, errors.New(`each line must be "user NAME RULE ...", or a comment that starts with #`)
	}
	name := words[1]
	if len(name) > maxNameBytes || strings.HasPrefix(name, rolePrefix) || strings.ContainsFunc(name, isOddInName) {
		return nil, fmt.Errorf("a name has up to %d letters, digits and any of -_.:@/, and does not start with %q", maxNameBytes, rolePrefix)
	}
	u, err := newUser(name, words[2:])
	if err != nil {
		return nil, fmt.Errorf("user %s: %w", name, err)
	}
	return u, nil
}

func isOddInName(c rune) bool {
	return !unicode.IsLetter(c) && !unicode.IsDigit(c) && !strings.ContainsRune("-_.:@/", c)
}

// draft is a user to whom rules are being applied, from left to right.
type draft struct {
	User
	nopass bool
}

func newUser(name string, rules []string) (*User, error) {
	var d draft
	for i, rule := range rules {
		if err := d.apply(rule); err != nil {
			return nil, fmt.Errorf("rule %d: %w", i+1, err)
		}
	}
	d.name = name
	return d.finish()
}

var aliases = map[string]string{"allkeys": "~*", "allchannels": "&*", "allcommands": "+@all", "nocommands": "-@all"}

func (d *draft) apply(rule string) error {
	if meaning, ok := aliases[strings.ToLower(rule)]; ok {
		rule = meaning
	}
	switch sign, rest := rule[0], rule[1:]; sign {
	case '>', '<', '#', '!':
		return d.applyPassword(sign, rest)
	case '~':
		return addPattern(&d.keys, rest, ReadWrite)
	case '%':
		return d.applyKeysWithAccess(rest)
	case '&':
		return addPattern(&d.channels, rest, Read)
	case '+', '-':
		return d.applyCommands(sign, strings.ToLower(rest))
	case '(':
		return errors.New("selectors are not supported: use %R~ and %W~, or a second user")
	default:
		return d.applyWord(strings.ToLower(rule))
	}
}

const ratePrefix, scriptPrefix = "rate=", "script="

func (d *draft) applyScript(text string) error {
	switch _, err := hex.DecodeString(text); {
	case err != nil || len(text) != len(Digest{}):
		return errors.New("after script= comes a script's SHA-1, as 40 hexadecimal digits")
	case len(d.scripts) == maxScripts:
		return fmt.Errorf("a user has at most %d scripts", maxScripts)
	default:
		d.scripts = append(d.scripts, Digest([]byte(text)))
		return nil
	}
}

func (d *draft) applyRate(text string) (err error) {
	if d.rate, err = strconv.Atoi(text); err != nil || d.rate < 1 || d.rate > maxRate {
		return fmt.Errorf("a rate is from 1 to %d commands a second; leave it out for no limit", maxRate)
	}
	return nil
}

func (d *draft) applyWord(word string) error {
	if rate, ok := strings.CutPrefix(word, ratePrefix); ok {
		return d.applyRate(rate)
	}
	if digest, ok := strings.CutPrefix(word, scriptPrefix); ok {
		return d.applyScript(digest)
	}
	switch word {
	case "on", "off":
		d.enabled = word == "on"
	case "nopass", "resetpass":
		d.passwords, d.nopass = nil, word == "nopass"
	case "resetkeys":
		d.keys = nil
	case "resetchannels":
		d.channels = nil
	case "reset":
		*d = draft{}
	case "sanitize-payload", "skip-sanitize-payload", "alldbs":
		// Valkey writes these on every line. There is one database, and every input is checked.
	default:
		return errors.New("it is not a supported rule; a password needs a > before it, a key pattern a ~, and nothing takes quotes or spaces")
	}
	return nil
}

func (d *draft) applyPassword(sign byte, text string) (err error) {
	hash := HashOf(text)
	if sign == '#' || sign == '!' {
		hash, err = parseHash(text)
	}
	switch at := slices.Index(d.passwords, hash); {
	case err != nil:
		return err
	case hash == HashOf(""):
		return errors.New("the password is empty")
	case (sign == '<' || sign == '!') && at < 0:
		return errors.New("it removes a password that the user does not have")
	case sign == '<' || sign == '!':
		d.passwords = slices.Delete(d.passwords, at, at+1)
	case at < 0 && len(d.passwords) == MaxPasswords:
		return fmt.Errorf("a user has at most %d passwords", MaxPasswords)
	case at < 0:
		d.passwords, d.nopass = append(d.passwords, hash), false
	}
	return nil
}

func parseHash(text string) (Hash, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(Hash{}) {
		return Hash{}, errors.New("after # comes a password's SHA-256, as 64 hexadecimal digits; a comment needs a line of its own")
	}
	return Hash(decoded), nil
}

func (d *draft) applyKeysWithAccess(rule string) error {
	letters, text, _ := strings.Cut(rule, "~")
	access, ok := map[string]Access{"R": Read, "W": Write, "RW": ReadWrite, "WR": ReadWrite}[strings.ToUpper(letters)]
	if !ok {
		return errors.New("write %R~PATTERN, %W~PATTERN or %RW~PATTERN")
	}
	return addPattern(&d.keys, text, access)
}

// addPattern joins the rights of patterns that are the same, as Valkey does.
func addPattern(patterns *[]pattern, text string, access Access) error {
	at := slices.IndexFunc(*patterns, func(p pattern) bool { return string(p.text) == text })
	switch {
	case text == "":
		return errors.New("the pattern is empty")
	case at >= 0:
		(*patterns)[at].access |= access
	case len(*patterns) == maxPatterns:
		return fmt.Errorf("a user has at most %d patterns", maxPatterns)
	default:
		*patterns = append(*patterns, newPattern(text, access))
	}
	return nil
}

func (d *draft) applyCommands(sign byte, word string) error {
	found, known := matching(word)
	switch {
	case word == "once":
		return errors.New("ONCE needs no rule: it has the rights of the command that it wraps")
	case !known:
		return errors.New("regrid has no such command or category; a password needs a > before it")
	}
	for _, c := range found {
		d.granted[c] = sign == '+'
	}
	d.commandRules = append(d.commandRules, string(sign)+word)
	return nil
}

func (d *draft) finish() (*User, error) {
	if d.enabled && d.nopass {
		return nil, errors.New("nopass is not supported: give the user a password, or turn it off")
	}
	u := d.User
	for _, p := range u.keys {
		if string(p.text) == "*" {
			u.everywhere = p.access
		}
	}
	for c, info := range commands {
		needed := map[trait]Access{readsAll: Read, changesAll: ReadWrite}[info.trait]
		usable := u.granted[c] && u.everywhere.covers(needed) && !u.bypassesScripts(Command(c))
		u.usable[c] = info.trait == open || usable
	}
	if u.reach = reachOf(slices.Concat(u.keys, u.publishable())); u.ListsScripts() { // Whoever lists a script allows all that it does.
		return &u, nil
	}
	return &u, u.checkScripts()
}

// checkScripts refuses a user who could run in a script what it may not run by itself. A
// script runs at its key's owner, which knows of the user only whether it is Confined.
func (u *User) checkScripts() error {
	writesKeys := slices.ContainsFunc(u.keys, func(p pattern) bool { return p.access == ReadWrite })
	readsKeys := slices.ContainsFunc(u.keys, func(p pattern) bool { return p.access.covers(Read) })
	mayRun := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return u.usable[Named(name)] })
	}
	for i := range commands {
		switch c := Command(i); {
		case !c.IsCallable() || u.usable[c] || commands[c].trait == synonym || c.Publishes():
		case c.Confines():
			u.confined, u.confinedInReads = true, u.confinedInReads || c.in("read")
		case writesKeys && mayRun("eval", "evalsha"):
			return fmt.Errorf("scripts can call any command on their key, but %s is not allowed: add +@read +@write, or -eval -evalsha", c)
		case readsKeys && mayRun("eval_ro", "evalsha_ro") && c.in("read"):
			return fmt.Errorf("read-only scripts can call any read on their key, but %s is not allowed: add +@read, or -eval_ro -evalsha_ro", c)
		}
	}
	return nil
}
