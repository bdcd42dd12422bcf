package regridredis

import (
	"maps"
	"strconv"
	"strings"
)

// mirror is what a subscriber knows of the keys with one prefix. A node lists them all after each confirmation.
// Those that it leaves out have been deleted meanwhile, so their messages are made here.
type mirror struct {
	told   map[string]keyState // those that the caller takes to exist, without their messages
	news   map[string]keyState // the newest
	listed map[string]bool     // nil unless a listing is under way
	gone   map[string]uint64   // the last stamps of those whose deletion the caller may not have read yet
}

func newMirror() *mirror { return &mirror{told: map[string]keyState{}, gone: map[string]uint64{}} }

// believed returns the stamps of the keys that the caller may take to exist.
func (m *mirror) believed() map[string]uint64 {
	stamps := maps.Clone(m.gone)
	for key, last := range m.told {
		stamps[key] = last.stamp
	}
	return stamps
}

type keyState struct {
	stamp uint64
	// Once told, a key is not present if it must be told again.
	present bool
	push    string
}

// mirrors has one for each pattern.
type mirrors map[string]*mirror

func patternPush(pattern, key, payload string) string {
	return ">4\r\n" + bulk("pmessage") + bulk(pattern) + bulk(key) + bulk(payload)
}

// note reports whether the push is a message for a pattern.
func (all mirrors) note(push string) bool {
	if strings.HasPrefix(push, ">3\r\n$10\r\npsubscribe\r\n") {
		pattern := wordsOf(push[:strings.LastIndexByte(push, ':')])[1]
		if all[pattern] == nil {
			all[pattern] = newMirror()
		}
		all[pattern].news, all[pattern].listed = map[string]keyState{}, map[string]bool{}
	}
	if !strings.HasPrefix(push, ">4\r\n$8\r\npmessage\r\n") {
		return false
	}
	if words := wordsOf(push); all[words[1]] != nil {
		all[words[1]].add(strings.Clone(words[2]), words[3], push)
	}
	return true
}

func (m *mirror) add(key, payload, push string) {
	number, _, present := strings.Cut(payload, " ")
	stamp, _ := strconv.ParseUint(number, 10, 64)
	if m.listed != nil {
		m.listed[key] = true
	}
	if _, told := m.told[key]; present || told {
		m.news[key] = keyState{stamp, present, push}
	} else {
		delete(m.news, key)
	}
}

// endListings returns the patterns that were being listed. A deletion takes a version, so it has at least the next.
func (all mirrors) endListings() (patterns []string) {
	for pattern, m := range all {
		if m.listed == nil {
			continue
		}
		for key, last := range m.told {
			if !m.listed[key] {
				m.news[key] = keyState{stamp: last.stamp + 1, push: patternPush(pattern, key, strconv.FormatUint(last.stamp+1, 10))}
			}
		}
		m.listed, patterns = nil, append(patterns, pattern)
	}
	return patterns
}

// delivered is for a caller that has read all that was taken.
func (all mirrors) delivered() {
	for _, m := range all {
		clear(m.gone)
	}
}

// lose is for a connection that has failed.
func (all mirrors) lose() {
	for _, m := range all {
		m.news, m.listed = map[string]keyState{}, nil
	}
}

// tellAgain has the next state of each key passed on, even if the caller has it.
func (all mirrors) tellAgain(pattern string) {
	if m := all[pattern]; m != nil {
		for key, last := range m.told {
			m.told[key] = keyState{stamp: last.stamp}
		}
	}
}

// take leaves out what the caller has already, and forgets the patterns that it has not subscribed to.
func (all mirrors) take(subscribed map[string]bool) (pushes []string) {
	maps.DeleteFunc(all, func(pattern string, _ *mirror) bool { return !subscribed[pattern] })
	for _, m := range all {
		for key, s := range m.news {
			state := keyState{stamp: s.stamp, present: s.present}
			if !s.present || m.told[key] != state {
				pushes = append(pushes, s.push)
			}
			if m.told[key] = state; !s.present {
				delete(m.told, key)
				m.gone[key] = max(s.stamp, 1) - 1
			}
		}
		m.news = map[string]keyState{}
	}
	return pushes
}
