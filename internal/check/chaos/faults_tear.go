//go:build linux

package chaos

import "sync"

// tearTime is a few round trips under delayAll. A catch-up of the long list takes over sixty.
const tearTime = 15 * addedRoundTrip

// tearTransaction kills an owner when only half of a transaction has left it. No plain kill does that, since a frame arrives whole.
func (f *fault) tearTransaction() error {
	owner := f.victims[0]
	if err := f.tearAt(owner); err != nil {
		f.logf("no transaction was checked: %v", err)
	}
	owner.Kill()
	f.hold()
	return owner.start(f.ctx)
}

// tearAt leaves the owner only with members that are behind, and so accept a transaction key by key. Every later majority has one of them.
func (f *fault) tearAt(owner *member) error {
	tear, err := f.load.NewTear(f.ctx, owner.endpoint)
	if err != nil {
		return err
	}
	defer tear.Close()
	others := f.others()
	for _, m := range others {
		defer f.load.During(&m.endpoint.Faulty)()
	}
	behind, ahead := others[:f.tolerated()], others[f.tolerated():]
	rejoin := f.sever(behind)
	defer rejoin()
	if err := tear.Prepare(); err != nil {
		return err
	}
	defer f.grid.network.Impose(delayAll)()
	rejoin()
	for _, m := range behind {
		if err := tear.Await(m.endpoint); err != nil {
			return err
		}
	}
	heal := f.sever(ahead)
	defer heal()
	if err := tear.Await(owner.endpoint); err != nil { // Those that are behind now vouch.
		return err
	}
	return tear.Run(func() {
		f.sleep(tearTime)
		owner.Kill()
		f.grid.network.Reset(around(f.victims))
		heal()
	})
}

// sever cuts a group off. What was sent meanwhile is lost.
func (f *fault) sever(group []*member) (heal func()) {
	lift := f.grid.network.Impose(around(group))
	return sync.OnceFunc(func() {
		f.grid.network.Reset(around(group))
		lift()
	})
}
