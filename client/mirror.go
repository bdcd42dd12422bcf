package client

import (
	"fmt"
	"maps"
	"sync"

	"github.com/regrid/regrid/internal/wait"
)

// state is a key's, with the number that orders it. That is its version, unless it is absent.
type state struct {
	Change
	stamp uint64
}

// mirror is what the follower of a prefix has been told, and has yet to be.
type mirror struct {
	wake chan struct{}

	mu sync.Mutex
	// told has the versions of the keys that the follower takes to exist, and news each key's newest state since.
	told map[string]uint64
	news map[string]state
	// retell is set if the follower is to get every key of the next listing, even those that it has.
	retell bool
	// confirmed is set once some node has taken the subscription, and current while one that has listed the keys serves it.
	confirmed, current bool
	// trouble is why the last connection failed.
	trouble error
	// blind is set from an outage that has lasted too long until the follower knows. It gets no state meanwhile.
	blind bool
}

// newMirror takes the versions of the keys that the follower has from elsewhere, if any.
func newMirror(wake chan struct{}, told map[string]uint64) *mirror {
	m := &mirror{wake: wake, told: map[string]uint64{}, retell: true, trouble: fmt.Errorf("%w: %w", ErrUnavailable, errSilent)}
	maps.Copy(m.told, told)
	return m
}

func (m *mirror) confirm() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.confirmed = true
}

// replace takes a whole listing, and keeps it. A deletion takes a version, so one that it implies has at least the next.
func (m *mirror) replace(listing map[string]state) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, version := range m.told {
		if _, listed := listing[key]; !listed {
			listing[key] = state{Change{Key: key}, version + 1}
		}
	}
	m.news, m.confirmed, m.current = listing, true, true
	wait.Signal(m.wake)
}

func (m *mirror) add(s state) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.news[s.Key] = s; !m.isNews(s) { // So keys that come and go do not pile up.
		delete(m.news, s.Key)
	}
	wait.Signal(m.wake)
}

func (m *mirror) isNews(s state) bool { return s.Version != m.told[s.Key] || m.retell && s.Exists() }

func (m *mirror) take() (states []state) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.blind {
		return nil
	}
	for key, s := range m.news {
		if m.isNews(s) {
			states = append(states, s)
		}
		if m.told[key] = s.Version; !s.Exists() {
			delete(m.told, key)
		}
	}
	if m.retell = m.retell && !m.current; len(m.news) > 0 {
		m.news = map[string]state{}
	}
	return states
}

func (m *mirror) lose(trouble error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trouble, m.current = trouble, false
}

// goBlind leaves the follower no state to trust, so it is told them all again.
func (m *mirror) goBlind() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.current {
		m.news, m.retell, m.blind = map[string]state{}, true, true
		wait.Signal(m.wake)
	}
}

// takeBlindness returns the follower's error once for each such outage, and else nil.
func (m *mirror) takeBlindness() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.blind {
		return nil
	}
	m.blind = false
	return fmt.Errorf("cannot watch: %w", m.trouble)
}

func (m *mirror) standing() (confirmed, current bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.confirmed, m.current
}

func (m *mirror) versions() map[string]uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.told)
}
