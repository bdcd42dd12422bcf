// Package lines defines the line in which those stand who wait for a lease: a register beside it,
// which lists their tickets. The lease alone decides who holds it, so a line that is lost or wrong
// costs order and nothing else.
//
// Nodes keep the line; see package turns. Clients of release 5 do so themselves, with the scripts here, and both share it.
package lines

import (
	"bytes"
	"strings"
	"time"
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
)

// Of names a lease's line.
func Of(lease string) string {
	if strings.ContainsAny(lease, "{}") {
		return braced + lease
	}
	return tagged + lease + "}"
}

// LeaseOf undoes Of. It reports false for any key that Of does not give.
func LeaseOf(key []byte) (lease []byte, ok bool) {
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
