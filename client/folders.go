package client

import (
	"context"
	"fmt"
	"sync"
)

const (
	// restingBytes bounds the memory of the last known states of idle keys.
	restingBytes = 8 << 20
	// folderBytes is roughly what a folder takes besides its key and value.
	folderBytes = 256
)

// folders has a folder for each key that is being updated, and keeps some idle
// ones for what they know. The zero value is ready.
type folders struct {
	mu           sync.Mutex
	working      map[string]*folder
	resting      map[string]*folder
	restingBytes int
}

// join queues an update with its key's folder. The caller must leave it later.
func (fs *folders) join(c *Client, u *update) (*folder, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.working[u.key]
	if f == nil {
		f = fs.wake(c, u.key)
		go f.run()
	}
	if len(f.waiting) >= c.config.MaxCalls {
		return nil, fmt.Errorf("%w: %d updates are waiting for this key", ErrOverloaded, len(f.waiting))
	}
	f.waiting = append(f.waiting, u)
	f.callers++
	return f, nil
}

func (fs *folders) wake(c *Client, key string) *folder {
	if fs.working == nil {
		fs.working, fs.resting = make(map[string]*folder), make(map[string]*folder)
	}
	f := fs.resting[key]
	if f == nil {
		f = &folder{client: c, key: key, interrupt: func() {}}
	} else {
		fs.forget(f)
	}
	fs.working[key] = f
	return f
}

func (fs *folders) forget(f *folder) {
	delete(fs.resting, f.key)
	fs.restingBytes -= f.size()
}

func (fs *folders) rest(f *folder) {
	delete(fs.working, f.key)
	for _, other := range fs.resting { // in random order
		if fs.restingBytes+f.size() <= restingBytes {
			break
		}
		fs.forget(other)
	}
	fs.resting[f.key] = f
	fs.restingBytes += f.size()
}

func (f *folder) size() int { return folderBytes + len(f.key) + cap(f.state.Data) }

// leave stops the folder's retries once nobody waits for them.
func (f *folder) leave() {
	fs := &f.client.folders
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.callers--
	if f.callers == 0 {
		f.interrupt()
	}
}

// gather adds the waiting updates to the batch, and returns a context for
// trying them. If there are none it puts the folder to rest, and returns nil.
func (f *folder) gather() context.Context {
	fs := &f.client.folders
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f.interrupt()
	if f.callers == 0 || len(f.batch)+len(f.waiting) == 0 {
		f.batch, f.waiting = nil, nil
		fs.rest(f)
		return nil
	}
	f.batch, f.waiting = append(f.batch, f.waiting...), nil
	ctx, cancel := context.WithCancel(context.Background())
	f.interrupt = cancel
	return ctx
}
