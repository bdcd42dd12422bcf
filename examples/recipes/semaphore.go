package recipes

import (
	"context"
	"fmt"
	"time"

	"github.com/regrid/regrid/client"
)

// PermitScript takes the first of its keys that is free as a lease, and gives that key and the token.
const PermitScript = `for _, key in ipairs(KEYS) do
  local grant = redis.call('LEASE.ACQUIRE', key, ARGV[1], ARGV[2])
  if grant[1] == 1 then return {key, grant[2]} end
end`

// Semaphore has up to Limit holders, each for a Term. Its keys are PREFIX{TAG}:1 and so on.
type Semaphore struct {
	Client *client.Client
	Tag    string
	Limit  int
	Term   time.Duration
	Prefix string
}

// Permit is a lease on one of a semaphore's places. client.IfLease takes its Key and Token.
type Permit struct {
	semaphore Semaphore
	Key       string
	Token     uint64
}

// TryAcquire returns nil if all places are taken.
func (s Semaphore) TryAcquire(ctx context.Context, holder string) (*Permit, error) {
	places := make([]string, s.Limit)
	for i := range places {
		places[i] = fmt.Sprintf("%s{%s}:%d", s.Prefix, s.Tag, i+1)
	}
	reply, err := s.Client.EvalKeys(ctx, PermitScript, places, []string{holder, fmt.Sprint(s.Term.Milliseconds())})
	if grant, ok := reply.([]any); ok {
		return &Permit{s, grant[0].(string), uint64(grant[1].(int64))}, nil
	}
	return nil, err
}

// Renew starts the term anew, and reports false if it has ended.
func (p *Permit) Renew(ctx context.Context) (bool, error) {
	reply, err := p.semaphore.Client.Exec(ctx, "LEASE.RENEW", p.Key, fmt.Sprint(p.Token), fmt.Sprint(p.semaphore.Term.Milliseconds()))
	return err == nil && reply.([]any)[0] == int64(1), err
}

// Release frees the place.
func (p *Permit) Release(ctx context.Context) error {
	_, err := p.semaphore.Client.Exec(ctx, "LEASE.RELEASE", p.Key, fmt.Sprint(p.Token))
	return err
}
