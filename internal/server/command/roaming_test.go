package command

import (
	"strings"
	"testing"
)

var settledScripts = []string{
	`return 1`, `return redis.call('TIME')`, `return redis.error_reply(ARGV[1] .. "redis.call(x)") -- redis.call(y)`,
	`redis.call("SET", KEYS[1], ARGV[1] .. 'x', unpack(ARGV, 2)) return server.pcall('get', KEYS[#KEYS - f(1, 2)])`,
	`local key = KEYS[1] local n = redis.call('INCR', key) t[key], t.key = n, key return {key, n}`,
	`local a, b, n = KEYS[1], KEYS[2], tonumber(ARGV[1]); redis.call('LMOVE', a, b, ARGV[2], ARGV[3])`,
	`local a, b = unpack(KEYS) redis.call('MSET', a, ARGV[1], b, 1) redis.call('DEL', unpack(KEYS, 2))`,
	`redis.call('REG.SET', KEYS[1], ARGV[1], 'IFLEASE', KEYS[2], ARGV[2])`,
	`for i in ipairs(KEYS) do redis.call('DEL', KEYS[i]) end`,
}

var roamingScripts = []string{
	`redis.call('GET', ARGV[1])`, `redis.call('GET', '{t}a')`, `redis.call('GET', KEYS[1] .. ':x')`, `redis.call('GET', KEYS[2] or ARGV[1])`,
	`redis.call(unpack(ARGV))`, `redis.call(ARGV[1], KEYS[1])`, `redis.call('G' .. 'ET', ARGV[1])`, `local call = redis.call`, `local r = server`,
	`redis['call']('GET', ARGV[1])`, `_G.redis.call('GET', ARGV[1])`,
	`local key = KEYS[1] .. 'x' redis.call('GET', key)`, `local key = KEYS[1]:sub(2) redis.call('GET', key)`,
	`local key = KEYS[1] key = key .. 'x' redis.call('GET', key)`, `local key = KEYS[1] key, t[1].x = f() redis.call('GET', key)`,
	`local key = ARGV[1] redis.call('GET', key) local key = KEYS[1]`, `local a, b = ARGV[1], ARGV[2] redis.call('GET', b)`,
	`local a, b = unpack(KEYS), ARGV[1] redis.call('GET', b)`,
	`local key = KEYS[1] for _, key in ipairs(ARGV) do redis.call('GET', key) end`, `local key = KEYS[1] local function f(n, key) redis.call('GET', key) end`,
	`KEYS[2] = ARGV[1] redis.call('GET', KEYS[2])`, `table.insert(KEYS, ARGV[1])`, `local KEYS = ARGV`,
	`redis.call('DEL', KEYS[1], ARGV[1])`, `redis.call('RENAME', KEYS[1], ARGV[1])`, `redis.call('MSET', KEYS[1], unpack(ARGV))`,
	`redis.call('ZUNIONSTORE', KEYS[1], 1, ARGV[1])`, `redis.call('REG.SET', KEYS[1], 1, 'IfLease', ARGV[1], 1)`, `redis.call('REG.DEL', KEYS[1], unpack(ARGV))`,
}

func TestAScriptRoamsUnlessEachKeyIsPlainlyGiven(t *testing.T) {
	for want, sources := range map[bool][]string{false: settledScripts, true: roamingScripts} {
		for _, source := range sources {
			if roams([]byte(source)) != want {
				t.Errorf("%s: roams is not %t", source, want)
			}
		}
	}
}

func FuzzRoams(f *testing.F) {
	for _, source := range append(settledScripts, roamingScripts...) {
		f.Add(source)
		f.Add(source[len(source)/2:])
	}
	f.Add(`] = redis.call("GET",) , = "` + strings.Repeat("(", 9))
	f.Fuzz(func(_ *testing.T, source string) { roams([]byte(source)) })
}
