package e2e

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/check/local"
)

// Each seed has a slot of its own, which is exported and imported while random commands change it.
func TestARestoredSlotIsOneMomentOfTheOriginal(t *testing.T) {
	t.Parallel()
	from := dialClient(t, found(t, local.Options{Nodes: 3}, "--retry-window", "20s"))
	to := dialClient(t, found(t, local.Options{Nodes: 1}, "--retry-window", "20s"))
	var all sync.WaitGroup
	for seed := range uint64(12) {
		all.Go(func() {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				file, moment := newBusySlot(t, from, seed, 0).export()
				newBusySlot(t, to, seed, 1).restore(file, moment)
			})
		})
	}
	all.Wait()
}

// In these, K is any key, B one that may be bound, L a lease and T its token. M is a member, V a value, N a number and X a time of hours.
var (
	plainCommands = strings.Split("SET K V;SET K V PX X;SET K N;APPEND K V;INCRBY K N;SETBIT K N 1;SETRANGE K N V;GETDEL K;DEL K;DEL K K;MSET K V K V;"+
		"PEXPIRE K X;PERSIST K;RENAME K K;COPY K K REPLACE;HSET K M V M V;HDEL K M;SADD K M M;SREM K M;SMOVE K K M;SUNIONSTORE K K K;"+
		"ZADD K N M N M;ZPOPMIN K;RPUSH K V V;LPOP K;LMOVE K K LEFT RIGHT;LSET large N M;"+
		"EVAL redis.call('SET',KEYS[1],ARGV[1])redis.call('DEL',KEYS[2]) 2 K K V", ";")
	leaseCommands = strings.Split("LEASE.ACQUIRE L M X;LEASE.ACQUIRE L M X;LEASE.RENEW L T X;LEASE.RELEASE L T;REG.SET K V IFLEASE L T"+
		strings.Repeat(";REG.SET B V BOUND L T", 4), ";")
)

// busySlot has the keys of one hash tag. By its seed it fits in one of its owner's pages, in one reply, or in neither.
type busySlot struct {
	*testing.T
	client          *client.Client
	random          *rand.Rand
	tag             string
	hasTwins, large bool
	commands        []string
	tokens          map[string]int64
}

func newBusySlot(t *testing.T, c *client.Client, seed, side uint64) *busySlot {
	return &busySlot{
		T: t, client: c, random: rand.New(rand.NewPCG(seed, side)), tag: fmt.Sprintf("{%d}", seed),
		hasTwins: seed%4 > 0 && side == 0, large: seed%4 > 1, commands: plainCommands, tokens: map[string]int64{},
	}
}

func (s *busySlot) names(kind string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint(s.tag, kind, i))
	}
	return keys
}

var keysOfKind = map[string]int{"K": 24, "B": 12, "L": 3}

func (s *busySlot) ask(words ...string) any {
	reply, err := s.client.Query(s.Context(), words[0], words[1:]...)
	if err != nil {
		s.Errorf("%.40q: %v", words, err)
	}
	return reply
}

// play runs commands, of which many meet the wrong type.
func (s *busySlot) play(count int) {
	for range count {
		words, key := strings.Fields(s.commands[s.random.IntN(len(s.commands))]), ""
		for i, word := range words {
			switch n := s.random.IntN(24); word {
			case "K", "B", "L":
				key = fmt.Sprint(s.tag, word, n%keysOfKind[word])
				words[i] = key
			case "large":
				words[i] = s.tag + word
			case "T":
				words[i] = fmt.Sprint(s.tokens[key])
			case "M", "N":
				words[i] = fmt.Sprint(n % 5)
			case "X":
				words[i] = fmt.Sprint((n + 1) * 3_600_000)
			case "V":
				if words[i] = string([]byte{byte(s.random.Uint32())}); s.large && n < 8 {
					words[i] = strings.Repeat(words[i], 40_000)
				}
			}
		}
		reply, _ := s.client.Query(s.Context(), words[0], words[1:]...)
		if grant, _ := reply.([]any); words[0] == "LEASE.ACQUIRE" && len(grant) > 1 && grant[0] == int64(1) {
			s.tokens[key], _ = grant[1].(int64)
		}
	}
}

func (s *busySlot) fill() {
	for i := 0; s.large && i < 40; i++ {
		s.ask("RPUSH", s.tag+"large", strings.Repeat(fmt.Sprint(s.random.IntN(10)), 40_000))
	}
	s.play(200)
}

// record reads each key with the commands of its type.
func (s *busySlot) record() map[string]string {
	state := map[string]string{}
	for _, key := range slices.Concat(s.names("K", keysOfKind["K"]), s.names("B", keysOfKind["B"]), []string{s.tag + "large"}) {
		if kind := s.ask("TYPE", key); kind != "none" {
			content := fmt.Sprint(s.contentOf(key, kind))
			state[key] = fmt.Sprintf("%s %.20q %x until %d", kind, content, crc32.ChecksumIEEE([]byte(content)), s.ask("PEXPIRETIME", key))
		}
	}
	for _, key := range slices.Concat(s.names("L", keysOfKind["L"]), s.names("B", keysOfKind["B"])) {
		if dump, _ := s.ask("REG.DUMP", key).([]any); len(dump) > 6 {
			state[key] += fmt.Sprint(" bound to ", dump[6])
		} else if dump != nil {
			state[key] += fmt.Sprint("held by ", dump[1])
		}
	}
	return state
}

func (s *busySlot) contentOf(key string, kind any) any {
	switch kind {
	case "string":
		return s.ask("GET", key)
	case "zset":
		return s.ask("ZRANGE", key, "0", "-1", "WITHSCORES")
	case "hash":
		return s.ask("HMGET", key, "0", "1", "2", "3", "4")
	case "set":
		return s.ask("SMISMEMBER", key, "0", "1", "2", "3", "4")
	}
	return []any{s.ask("LRANGE", key, "0", "19"), s.ask("LRANGE", key, "20", "-1")}
}

// keepTwinsAlike changes keys of several pages together, also while a request of the export is under way.
func (s *busySlot) keepTwinsAlike() (stop func()) {
	const twins, script = 60, `for _, key in ipairs(KEYS) do redis.call('SETRANGE', key, 9000, ARGV[1]) end`
	write := func(n, _ int) error {
		_, err := s.client.Query(s.Context(), "EVAL", slices.Concat([]string{script, fmt.Sprint(twins)}, s.names("twin", twins), []string{fmt.Sprintf("%06d", n)})...)
		return err
	}
	must(s.T, write(0, 0))
	return keepMoving(s.T, 1e6, write)
}

func (s *busySlot) expectTwinsAlike(file []byte) {
	seen := map[string]bool{}
	for key, value := range valuesIn(s.T, file) {
		if strings.HasPrefix(key, s.tag+"twin") {
			seen[value] = true
		}
	}
	if len(seen) != 1 {
		s.Errorf("keys that always change together have %d values", len(seen))
	}
}

// plantBrief stores a key, a lease and a key that is bound to it, which are about to end. The result keeps them, and outwaits that end.
func (s *busySlot) plantBrief() (keys []string, keep func()) {
	keys = s.names("brief", 3)
	s.ask(append([]string{"DEL"}, keys...)...)
	s.ask("SET", keys[0], "v", "PX", "1000")
	token := "0"
	if grant, _ := s.ask("LEASE.ACQUIRE", keys[1], "me", "1000").([]any); len(grant) > 1 {
		token = fmt.Sprint(grant[1])
	}
	s.ask("REG.SET", keys[2], "v", "BOUND", keys[1], token)
	return keys, func() {
		s.ask("REG.SET", keys[0], "v", "IFLEASE", keys[1], token)
		s.ask("LEASE.RENEW", keys[1], token, "3600000")
		time.Sleep(1100 * time.Millisecond)
	}
}

// interruptExport stops one at a random request. What it has written must not pass for a backup.
func (s *busySlot) interruptExport() {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	var file bytes.Buffer
	requests := s.random.IntN(6)
	_, failed := backup.ExportUnder(ctx, &meddler{client: s.client, meddle: func(_ []string, send func()) {
		if requests--; requests < 0 {
			stop()
		}
		send()
	}}, s.tag, &file, noProgress)
	if _, refused := backup.Check(s.Context(), &file, false, noProgress); (failed == nil) != (refused == nil) {
		s.Errorf("the export gave %v, and the check of its file %v", failed, refused)
	}
}

// export returns a file, and the record of the moment at which the owner was asked for it.
func (s *busySlot) export() (file []byte, moment map[string]string) {
	s.commands = slices.Concat(plainCommands, leaseCommands)
	if s.fill(); s.hasTwins {
		defer s.keepTwinsAlike()()
	}
	s.interruptExport()
	var lasting []string
	cutsToEnd := s.random.IntN(2)
	meddle := func(words []string, send func()) {
		switch at := slices.Index(words, "CUT"); {
		case slices.Contains(words, "NEWCUT"):
			moment = s.record()
			brief, keep := s.plantBrief()
			send()
			keep()
			if lasting = nil; s.ask(append([]string{"EXISTS"}, brief...)...) == int64(len(brief)) { // A slow machine may have let them end.
				lasting = brief[1:]
			}
		case words[0] == "SCAN" && at < 0:
			moment = s.record()
			send()
		case at >= 0 && cutsToEnd > 0 && s.random.IntN(3) == 0:
			cutsToEnd--
			s.ask("REG.DUMP", s.tag, "ENDCUT", words[at+1])
			send()
		default:
			send()
		}
		s.play(15)
	}
	file = exportBeside(s.T, s.client, s.tag, meddle)
	if expectKeysIn(s.T, file, lasting); s.hasTwins {
		s.expectTwinsAlike(file)
	}
	return file, moment
}

// importUntil stops an import at a random step, unless steps is zero. It calls between at each.
func (s *busySlot) importUntil(file []byte, steps int, between func()) error {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	var mu sync.Mutex
	_, err := backup.Import(ctx, s.client, bytes.NewReader(file), backup.ImportOptions{Overwrite: true, KeepOthers: true, Progress: func(phase string, _, _ int64) {
		mu.Lock()
		defer mu.Unlock()
		if strings.HasPrefix(phase, "writing the bytes") || phase == "importing" {
			between()
			if steps--; steps == 0 {
				stop()
			}
		}
	}})
	return err
}

func (s *busySlot) restore(file []byte, want map[string]string) {
	s.fill()
	old := s.record()
	_ = s.importUntil(file, 1+s.random.IntN(20), func() {})
	if key := s.tag + "large"; s.large { // Its last page has not been sent. Other keys' writes may still be under way.
		if got := s.contentOf(key, "list"); !strings.Contains(old[key], fmt.Sprintf("%x", crc32.ChecksumIEEE(fmt.Append(nil, got)))) {
			s.Errorf("an interrupted import has left %.40q in place of %s", got, old[key])
		}
	}
	_ = s.importUntil(file, 1+s.random.IntN(20), func() { s.play(10) })
	must(s.T, s.importUntil(file, 0, func() {}))
	got, exported := s.record(), valuesIn(s.T, file)
	for key := range got {
		if _, has := exported[key]; has && want[key] == "" {
			s.Errorf("%s was absent, but is restored as %s", key, got[key])
		}
	}
	for key := range want {
		if got[key] != want[key] {
			s.Errorf("%s is restored as %q, but was %q", key, got[key], want[key])
		}
	}
}
