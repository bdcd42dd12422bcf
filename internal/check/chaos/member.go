//go:build linux

package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/check/chaos/proxy"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/store"
)

// member is a node process and what belongs to it.
type member struct {
	*local.Node
	grid     *grid
	endpoint *load.Endpoint
	proxy    net.Listener
	// door is at the advertised address.
	door       *proxy.Door
	advertised string
	disk       *disk // nil without Config.OwnDisks
	// place is its share of the ports, and markers its machine's tmpfs.
	place   int
	markers string

	// busy is held by a fault that handles the process or its files. It guards
	// the rest.
	busy       sync.Mutex
	gone       bool
	hasOldCopy bool
	// tampered is set from when a fault touches its files until its next start.
	tampered bool
	// limits are flags for its next starts.
	limits []string
}

func (m *member) checkAlive() error {
	if m.Running() {
		return nil
	}
	return errors.Join(fmt.Errorf("%s exited by itself; see %s:\n%s", m.Name, m.LogFile, m.LogTail(30)), m.Wait())
}

func (m *member) start(ctx context.Context) error {
	m.Join = nil
	for _, peer := range m.grid.current() {
		m.Join = append(m.Join, peer.PeerAdvertise)
	}
	m.Flags = append([]string{"--marker-dir", m.markers, "--advertise", m.advertised}, m.limits...)
	if m.grid.run.TLS {
		m.Flags = append(m.Flags, "--creds", m.grid.run.credsDir())
	}
	if m.grid.upgrade != nil {
		m.Binary = m.grid.upgrade.binary()
		m.grid.run.logf("%s starts on %s", m.Name, filepath.Base(m.Binary))
	}
	if err := m.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	if err := m.WaitListening(ctx); err != nil {
		return err
	}
	return m.checkIntact()
}

// checkIntact fails if a node gave up a data file that no fault had touched. The
// others refill it, so no client would notice.
func (m *member) checkIntact() error {
	setAside, tampered := filepath.Join(m.Dir, store.DamagedFile), m.tampered
	m.tampered = false
	if tampered {
		paths, err := filepath.Glob(setAside + "*")
		for _, path := range paths {
			err = errors.Join(err, os.Remove(path))
		}
		return errors.Join(err, syncPath(m.Dir)) // or a power cut brings them back
	}
	if _, err := os.Stat(setAside); err == nil {
		return fmt.Errorf("%s found its data damaged, though no fault had touched it; see %s", m.Name, m.LogFile)
	}
	return nil
}

// dropMarker removes what the node keeps in memory that dies with the machine.
func (m *member) dropMarker() error {
	return errors.Join(os.RemoveAll(m.markers), os.Mkdir(m.markers, 0o700))
}

// leave kills a node and takes it out of the run. It keeps its ports and its disk.
func (m *member) leave() {
	m.Kill()
	if m.gone {
		return
	}
	g := m.grid
	g.mu.Lock()
	defer g.mu.Unlock()
	m.gone = true
	g.members = slices.DeleteFunc(g.members, func(other *member) bool { return other == m })
	if m.endpoint != nil {
		g.run.load.Remove(m.endpoint)
	}
}

// discard ends a node for good, and leaves its files as evidence.
func (m *member) discard() error {
	m.leave()
	m.grid.mu.Lock()
	defer m.grid.mu.Unlock()
	if m.proxy != nil {
		m.proxy.Close()
		m.proxy = nil
	}
	if m.door != nil {
		m.door.Close()
		m.door = nil
	}
	if d := m.disk; d != nil {
		m.disk = nil
		return d.unmount()
	}
	return nil
}

// erase ends a node for good, and deletes its data.
func (m *member) erase() error {
	data := m.Dir
	if m.disk != nil {
		data = m.disk.image
	}
	if err := m.discard(); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(data), os.RemoveAll(m.oldCopy()))
}
