package regridredis

import (
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// Those who wait for a key hold none of the client's pooled connections, which renewals need. They
// share one subscription, and read the key whenever that has news. It is only a hint, so they also
// read now and then, and often until it has given the key's state: a user may have no right to it.
const (
	slowPoll, fastPoll = 400 * time.Millisecond, 25 * time.Millisecond
	// linger is about how long a key stays subscribed after its last wait.
	linger = time.Second
)

// listeners has one for each client that has waited lately. Its lock guards their bells too.
var listeners = struct {
	sync.Mutex
	byClient map[any]*listener
}{byClient: map[any]*listener{}}

type listener struct {
	bells map[string]*bell
	added chan struct{}
}

// bell tells of one key's changes.
type bell struct {
	// next is closed at the next message.
	next              chan struct{}
	waits             int
	subscribed, heard bool
}

// changes is one wait's use of a bell.
type changes struct {
	bell *bell
	next <-chan struct{}
}

func listen(client redis.UniversalClient, key string) *changes {
	var name any = client
	if !reflect.ValueOf(name).Comparable() {
		name = new(int)
	}
	listeners.Lock()
	defer listeners.Unlock()
	l := listeners.byClient[name]
	if l == nil {
		l = &listener{bells: map[string]*bell{}, added: make(chan struct{}, 1)}
		listeners.byClient[name] = l
		go l.run(client, name)
	}
	b := l.bells[key]
	if b == nil {
		b = &bell{next: make(chan struct{})}
		l.bells[key] = b
		select {
		case l.added <- struct{}{}:
		default:
		}
	}
	b.waits++
	return &changes{bell: b}
}

// await returns when the key may have changed since the last call, or after limit. The first call does so at once.
func (c *changes) await(ctx context.Context, limit time.Duration) {
	listeners.Lock()
	poll := fastPoll
	if c.bell.heard {
		poll = slowPoll
	}
	listeners.Unlock()
	if c.next != nil {
		select {
		case <-c.next:
		case <-time.After(min(poll, limit)):
		case <-ctx.Done():
		}
	}
	listeners.Lock()
	defer listeners.Unlock()
	c.next = c.bell.next
}

func (c *changes) stop() {
	listeners.Lock()
	defer listeners.Unlock()
	c.bell.waits--
}

// run ignores errors, since go-redis subscribes again by itself.
func (l *listener) run(client redis.UniversalClient, name any) {
	ctx := context.Background()
	subscription := client.Subscribe(ctx)
	defer subscription.Close()
	for messages, sweeps := subscription.Channel(), time.Tick(linger); ; {
		select {
		case m, open := <-messages:
			if open {
				l.ring(m)
			} else {
				messages = nil
			}
		case <-l.added:
			if keys := l.takeAdded(); len(keys) > 0 {
				_ = subscription.Subscribe(ctx, keys...)
			}
		case <-sweeps:
			if keys, over := l.sweep(name); over {
				return
			} else if len(keys) > 0 {
				_ = subscription.Unsubscribe(ctx, keys...)
			}
		}
	}
}

func (l *listener) ring(m *redis.Message) {
	listeners.Lock()
	defer listeners.Unlock()
	if b := l.bells[m.Channel]; b != nil {
		close(b.next)
		b.next, b.heard = make(chan struct{}), m.Payload != Unreadable
	}
}

func (l *listener) takeAdded() (keys []string) {
	listeners.Lock()
	defer listeners.Unlock()
	for key, b := range l.bells {
		if !b.subscribed {
			b.subscribed, keys = true, append(keys, key)
		}
	}
	return keys
}

// sweep drops the keys that nobody waits for, and with the last one the listener.
func (l *listener) sweep(name any) (keys []string, over bool) {
	listeners.Lock()
	defer listeners.Unlock()
	for key, b := range l.bells {
		if b.waits == 0 {
			delete(l.bells, key)
			keys = append(keys, key)
		}
	}
	if len(l.bells) == 0 {
		delete(listeners.byClient, name)
	}
	return keys, len(l.bells) == 0
}
