// Package lines defines the line in which those stand who wait for a lease: a register beside it,
// which lists their tickets. The lease alone decides who holds it, so a line that is lost or wrong
// costs order and nothing else.
//
// Nodes keep the line; see package turns. Clients of release 5 do so themselves, with the scripts here, and both share it.
package lines

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
)

// The form of a line, which the scripts have too.
const (
	TicketSize = 8
	MaxWaiters = 4096
	// Lifetime counts from its last change.
	Lifetime = 24 * time.Hour
)

const (
	// tagged comes before a lease's key and a closing brace, which puts the line in the lease's slot.
	tagged = "regrid-line:{"
	// braced comes before a key that has braces of its own.
	braced = "regrid-line="
	// slotted comes before a tag of the lease's slot, for a key with which the other two would be too long, or in another slot.
	slotted, tagSize = "regrid-line#{", 5
	// keptOfLease is how much of a longer key follows that tag, and then a digest. A prefix of the cluster's is shorter.
	keptOfLease = 960
	// maxKey is op.MaxKey, whose package the client does not link.
	maxKey = 1024
)

// Of names a lease's line.
func Of(lease string) string {
	slot := keyslot.Of([]byte(lease))
	if name := PlainOf(lease); len(name) <= maxKey && keyslot.Of([]byte(name)) == slot {
		return name
	}
	if len(lease) > keptOfLease {
		lease = fmt.Sprintf("%s%.16x", lease[:keptOfLease], sha256.Sum256([]byte(lease)))
	}
	return slotted + tags()[slot] + "}" + lease
}

// tags has one for each slot.
var tags = sync.OnceValue(func() *[keyslot.Count]string {
	return keyslot.NameEach(func(n int) string { return fmt.Sprintf("%0*x", tagSize, n) })
})

// IsSlotted reports whether a line has the name that releases before 7 do not know.
func IsSlotted(line []byte) bool { return bytes.HasPrefix(line, []byte(slotted)) }

// PlainOf names the line as clients of release 5 do, which may be too long, or in another slot.
func PlainOf(lease string) string {
	if strings.ContainsAny(lease, "{}") {
		return braced + lease
	}
	return tagged + lease + "}"
}

// LeaseOf undoes Of, but for the end of a key that has been cut. It reports false for a key of any other form.
func LeaseOf(key []byte) (lease []byte, ok bool) {
	if start := len(slotted) + tagSize + len("}"); len(key) >= start && IsSlotted(key) {
		return key[start:], len(key)-start > keptOfLease || Of(string(key[start:])) == string(key)
	}
	if lease, ok = bytes.CutPrefix(key, []byte(braced)); ok {
		return lease, bytes.ContainsAny(lease, "{}")
	}
	if lease, ok = bytes.CutPrefix(key, []byte(tagged)); !ok {
		return nil, false
	}
	lease, ok = bytes.CutSuffix(lease, []byte("}"))
	return lease, ok && !bytes.ContainsAny(lease, "{}")
}

// Under reports whether a key is in a prefix, as a line is if its lease is.
func Under(key, prefix []byte) bool {
	lease, isLine := LeaseOf(key)
	return bytes.HasPrefix(key, prefix) || isLine && bytes.HasPrefix(lease, prefix)
}

// IsScript reports whether source is one of the scripts below.
func IsScript(source []byte) bool {
	switch string(source) {
	case Join, Return, Mark, Leave:
		return true
	}
	return false
}

// Join keeps the last 4,096 tickets, for a day after the last came.
const Join = `local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)`

// Return puts a ticket before all but those that have come back too.
const Return = `local line = redis.call('GET', KEYS[1]) or ''
if #line >= 4096 * #ARGV[1] or line:find(ARGV[1]:sub(2), 1, true) then return end
local at = line:find('[.!]') or #line + 1
redis.call('SET', KEYS[1], line:sub(1, at - 1) .. ARGV[1] .. line:sub(at), 'EX', 86400)`

// Mark says that a ticket's waiter is present.
const Mark = `local line = redis.call('GET', KEYS[1]) or ''
local at = line:find(ARGV[1]:sub(2), 1, true)
if at then redis.call('SET', KEYS[1], line:sub(1, at - 2) .. '!' .. line:sub(at), 'KEEPTTL') end`

// Leave removes a ticket. A winner also removes those before it, as they missed their
// turn, and all marks. Another may name a ticket, up to which all but the first go, and the rest lose their extra time.
const Leave = `local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1]:sub(2), 1, true)
if not from then return end
local before, behind = line:sub(1, from - 2), line:sub(to + 1)
if ARGV[2] == 'won' then
  before, behind = '', behind:gsub('!', '.')
elseif ARGV[2] ~= '' then
  local _, missed = before:find(ARGV[2], 9, true)
  before = (before:sub(1, 8) .. before:sub((missed or 8) + 1)):gsub('[#$%%&*+]', '.')
end
line = before .. behind
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end`
