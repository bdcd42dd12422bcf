package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/command"
)

// In these commands, $key is drawn from small values, large ones, leases and keys that are absent.
// Scripts have _ for a space, and a ; parts the commands of a transaction.
var (
	keepingCommands = []string{
		"REG.SET $key 5", "REG.ADD $key 1", "REG.PATCH $key 0 7", "REG.RESOLVE $key $id", "LEASE.ACQUIRE $key me 600000",
		"LEASE.RENEW $key $token 600000", "REG.RESTORE $key 4000000000 5", "REG.RAISEFLOOR $key 4000000000",
		"SET $key 5", "SET $key 5 EX 600", "SET $key $long", "SET $key 5 GET", "SETNX $key 5", "SETEX $key 600 5", "PSETEX $key 600000 5",
		"GETSET $key 5", "MSET $key 5", "MSETNX $key 5", "APPEND $key x", "SETRANGE $key 0 7", "SETRANGE $key 200 $serial", "SETBIT $key 7 1",
		"INCR $key", "DECR $key", "INCRBY $key 0", "DECRBY $key 1", "INCRBYFLOAT $key 0", "INCREX $key",
		"EXPIRE $key 600", "PEXPIRE $key 600000", "EXPIREAT $key 4000000000", "PEXPIREAT $key 4000000000000", "PERSIST $key", "GETEX $key EX 600",
		"EVAL return_ARGV[1] 1 $key $long", "EVALSHA $sha 1 $key", "GET $key ; GET $key",
		"DEL $absent", "SET $absent 5 PXAT 1", "SET $absent 5 ; DEL $absent", "REG.MRESTORE $key 7 5 0 9000000000 0",
	}
	deletingCommands = []string{
		"REG.DEL $key", "LEASE.RELEASE $key $token", "DEL $key", "UNLINK $key", "GETDEL $key", "DELIFEQ $key 5", "DELEX $key",
		"EVAL redis.call('DEL',KEYS[1])_return_ARGV[1] 1 $key $long", "EXPIRE $key -1",
	}
	collectionCommands = []string{
		"HSET $key $serial 5", "HMSET $key a $long", "HSETNX $key $serial 5", "HINCRBY $key a 1", "HINCRBYFLOAT $key a 0", "HDEL $key a",
		"SADD $key $serial", "SREM $key a", "SPOP $key", "ZADD $key $serial a", "ZADD $key 1 $serial", "ZINCRBY $key 1 $long", "ZREM $key a",
		"ZREMRANGEBYRANK $key 0 0", "ZREMRANGEBYSCORE $key 0 1", "ZREMRANGEBYLEX $key - [a", "ZPOPMIN $key", "ZPOPMAX $key",
		"LPUSH $key a", "RPUSH $key a ; LPOP $key", "LPUSHX $key a", "RPUSHX $key a", "LPOP $key", "RPOP $key", "LSET $key 0 b", "LREM $key 1 a", "LTRIM $key 1 -1",
	}
	jointCommands = []string{
		"MSET $key 5 {$key} 5", "MSETNX {$key} $long {$key}+ 5", "DEL $key {$key}", "RENAME $key {$key}", "RENAMENX $key {$key} ; RENAME {$key} $key",
		"COPY $key {$key}$serial", "INCRBY $key 0 ; INCRBY {$key} 0", "REG.SET {$key} 5 BOUND $key $token", "REG.DEL {$key} IFLEASE $key $token",
		"SMOVE $key {$key} a", "LMOVE $key {$key} LEFT LEFT", "RPOPLPUSH $key $key", "SUNIONSTORE {$key} $key", "SINTERSTORE $key $key {$key}",
		"SDIFFSTORE $key $key {$key}", "ZUNIONSTORE $key 1 $key", "ZINTERSTORE {$key} 1 $key", "ZDIFFSTORE $key 2 $key {$key}",
	}
	blockingCommands = []string{"BLPOP $key 1", "BRPOP {$key} $key 1", "BLMOVE $key {$key} LEFT LEFT 1", "BRPOPLPUSH $key $key 1", "BZPOPMIN $key 1", "BZPOPMAX $key 1"}
	channelCommands  = []string{"PUBLISH $key $long", "SPUBLISH $key 5", "LISTEN $key"}
	// idForms are in the words of the manual. A write without an id gets a lent one if it is forwarded.
	idForms = []string{"none", "lent", "new ack~lane@", "same ack~lane@", "new lane:", "same lane:", "uuid"}
)

const (
	floodLimit  = 100 << 10
	floodWindow = 2 * time.Second
	floodBatch  = 4
)

// flood fills three nodes, of which the memory of one or all the disks are small.
type flood struct {
	*slotRig
	ofDisk bool
	// small is the node with little memory.
	small   int
	scripts command.Scripts
	sha     string
	keys    int
	tokens  map[string]int64
	serial  int64
}

// newFlood makes some of the keys with the extra commands.
func newFlood(t *testing.T, seed uint64, extra ...string) *flood {
	f := &flood{slotRig: newSlotRig(t), ofDisk: seed%2 == 0, small: int(seed % 3), tokens: map[string]int64{}}
	f.random = rand.New(rand.NewPCG(seed, 25))
	f.sha, _ = f.scripts.Load([]byte("return redis.call('SETRANGE', KEYS[1], 0, 1)"))
	f.setLimits()
	for ; ; f.keys++ {
		key := fmt.Sprint("k", f.keys)
		line := "SET " + key + " 5"
		switch f.keys % 16 {
		case 0:
			line = "SET " + key + " $long"
		case 1, 2, 3, 4:
			line = "LEASE.ACQUIRE " + key + " me 600000"
		}
		if i := f.keys%16 - 5; i >= 0 && len(extra) > 0 {
			line = fmt.Sprintf(extra[i%len(extra)], key)
		}
		reply := f.run(f.submit(line, "none"))[0]
		if lacksRoom(reply) {
			return f
		}
		if granted, _ := op.ParseReply(reply); granted.Kind == op.Array {
			f.tokens[key] = granted.Items[1].Int
		}
	}
}

func lacksRoom(reply []byte) bool { return op.IsFault(reply, op.MemoryFull, op.DiskFull) }

func (f *flood) setLimits() {
	for i, n := range f.nodes {
		n.SetRetryWindow(floodWindow, WindowChanges{})
		n.SetChannels(channel.Prefixes{"k"})
		if !f.ofDisk && i == f.small {
			n.SetMemory(Memory{Full: floodLimit, Brim: floodLimit / 7 * 8})
		}
	}
}

// run waits for the requests, and checks at each step that no node reaches its brim.
func (f *flood) run(requests ...*Request) (replies [][]byte) {
	f.until("the requests end", func() bool {
		for i, n := range f.nodes {
			used := n.Stats().Memory.Used
			if f.ofDisk {
				used = n.Stats().LiveBytes
				if used >= floodLimit {
					n.SetDiskLimit(floodLimit)
				}
			}
			if (f.ofDisk || i == f.small) && used >= floodLimit/7*8 {
				f.Fatalf("node %d uses %d bytes, with a limit of %d", i, used, floodLimit)
			}
		}
		return !slices.ContainsFunc(requests, func(r *Request) bool { return !f.done[r] })
	})
	for _, r := range requests {
		delete(f.done, r)
		replies = append(replies, r.Reply)
	}
	return replies
}

func (f *flood) id(form string) string {
	f.serial++
	now := testEpoch.Add(f.now)
	micros := now.UnixMicro() + f.serial%1000/floodBatch
	prefix := ""
	if strings.Contains(form, lanes.Prefix) {
		prefix = lanes.Prefix
	}
	switch {
	case form == "uuid":
		return fmt.Sprintf("%012x70008000%012x", now.UnixMilli(), f.serial)
	case strings.HasPrefix(form, "new"):
		return fmt.Sprint(prefix, "lane", f.serial, form[len(form)-1:], micros)
	case strings.HasPrefix(form, "same"):
		return fmt.Sprint(prefix, "same", f.serial%floodBatch, form[len(form)-1:], micros)
	}
	return ""
}

func (f *flood) submit(line, form string) *Request {
	key, absent := fmt.Sprint("k", f.random.IntN(f.keys+f.keys/8+1)), fmt.Sprint("absent", f.serial)
	line = os.Expand(line, func(name string) string {
		switch name {
		case "key":
			return key
		case "absent":
			return absent
		case "token":
			return fmt.Sprint(max(f.tokens[key], 1))
		case "long":
			return strings.Repeat("x", 300)
		case "id":
			return f.id("uuid")
		case "sha":
			return f.sha
		}
		return fmt.Sprint(f.serial)
	})
	var whole command.Transaction
	for words := range strings.SplitSeq(line, " ; ") {
		args := bytes.Fields([]byte(words))
		args[1] = bytes.ReplaceAll(args[1], []byte("_"), []byte(" "))
		step, err := f.parse(args)
		if err != nil {
			f.Fatalf("%s: %v", line, err)
		}
		whole.Steps = append(whole.Steps, step)
	}
	parsed := whole.Steps[0]
	if len(whole.Steps) > 1 {
		parsed, _ = whole.Join()
	}
	r := &Request{Kind: Write, Key: append([]byte{UserSpace}, parsed.Key...), Op: parsed.Op}
	if text := f.id(form); parsed.HasID {
		r.Kind = WriteOnce
	} else if text != "" {
		id, err := op.ParseID([]byte(text))
		if err != nil {
			f.Fatal(err)
		}
		r.Kind, r.Op = WriteOnce, op.AppendWithID(nil, id, r.Op)
	}
	via := max(f.owner(), 0)
	if form == "lent" {
		via = (via + 1) % len(f.nodes)
	}
	f.nodes[via].Submit(r)
	return r
}

// parse takes LISTEN for what a node sends for its subscribers.
func (f *flood) parse(args [][]byte) (command.Parsed, error) {
	if string(args[0]) == "LISTEN" {
		return command.Parsed{Key: args[1], Op: channel.AppendListen(nil), Write: true}, nil
	}
	spec := command.Lookup(args[0])
	step, err := spec.Parse(args, nil, &f.scripts)
	if spec.Splits(args, err) { // It has one key here.
		split, err := spec.Split(args)
		return split.Each, err
	}
	return step, err
}

type floodWrite struct{ line, form string }

func (f *flood) send(writes []floodWrite, each int) {
	for range each * len(writes) / floodBatch {
		var batch []*Request
		for range floodBatch {
			a := writes[f.random.IntN(len(writes))]
			batch = append(batch, f.submit(a.line, a.form))
		}
		f.run(batch...)
	}
}

func (f *flood) restart() {
	for i := range f.nodes {
		f.queued[i], f.held[i] = [3][][]byte{}, nil
		f.start(i)
	}
	f.setLimits()
	f.until("the slot is whole again", f.whole)
}

// remove reports whether a key is absent after a delete.
func (f *flood) remove(key int, form string) bool {
	replies := f.run(f.submit(fmt.Sprint("DEL k", key), form))
	exists := f.run(f.submit(fmt.Sprint("EXISTS k", key), "none"))[0]
	// With full memory, the receipts of an acknowledging lane's deletes are about to go, so it is told to try again.
	waits := !f.ofDisk && strings.Contains(form, "ack~") && op.IsFault(replies[0], op.ReceiptsFull)
	if !lacksRoom(replies[0]) && !waits && !bytes.Equal(exists, op.AppendInt(nil, 0)) {
		f.Fatalf("DEL k%d gives %q, and EXISTS then %q", key, replies[0], exists)
	}
	return bytes.Equal(exists, op.AppendInt(nil, 0))
}

// deleteSome deletes keys with each form of id. If the flood has used up the room for deletes' receipts, those with
// ids may have to wait for a window.
func (f *flood) deleteSome(mayWait bool) {
	for key := range 8 * len(idForms) {
		form := idForms[key%len(idForms)]
		if f.remove(key, form) {
			continue
		}
		if form == "none" || !mayWait {
			f.Fatalf("k%d cannot be deleted with the id %q", key, form)
		}
		f.runFor(floodWindow + 4*time.Second)
		if !f.remove(key, form) {
			f.Fatalf("k%d cannot be deleted with the id %q, even after a window", key, form)
		}
	}
}

// floods deals every pair of a command and a form of id to some flood.
func floods(commands []string) [][]floodWrite {
	var all []floodWrite
	for _, line := range commands {
		for _, form := range idForms {
			all = append(all, floodWrite{line, form})
		}
	}
	rand.New(rand.NewPCG(26, 26)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return slices.Collect(slices.Chunk(all, 8))
}

func TestNoCommandPassesTheCeiling(t *testing.T) {
	keeping, deleting, collecting := floods(keepingCommands), floods(deletingCommands), floods(collectionCommands)
	ofKeys := slices.Concat(keeping, deleting, collecting, floods(jointCommands), floods(blockingCommands))
	for i, writes := range slices.Concat(ofKeys, floods(channelCommands)) {
		var extra []string
		if i >= len(keeping)+len(deleting) {
			extra = []string{"HSET %s a 5 b 5", "SADD %s a b c $long $long.", "ZADD %s 1 a 1 b 1 $long", "RPUSH %s a a a a a a a a"}
		}
		if i >= len(keeping)+len(deleting)+len(collecting) {
			extra = append(extra, "MSET %s 5 {%[1]s} 5", "SADD %s a b ; SADD {%[1]s} c")
		}
		if i >= len(ofKeys) {
			extra = []string{"LISTEN %s"}
		}
		for _, seed := range []int{2 * i, 2*i + 1} {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				t.Log(writes)
				f := newFlood(t, uint64(seed), extra...)
				f.send(writes, 300)
				f.restart()
				f.send(writes, 100)
				f.deleteSome(i >= len(keeping))
			})
		}
	}
}

// The window is far too long to help. Afterwards each delete arrives once more, at owners that have forgotten the lane.
func TestOneLaneEmptiesAFullNodeWithoutRunningAnIDTwice(t *testing.T) {
	f := newFlood(t, 1)
	longWindow := func() {
		for _, n := range f.nodes {
			n.SetRetryWindow(time.Hour, WindowChanges{})
		}
	}
	longWindow()
	var deletes []string
	waits := 0
	for key := 0; key < f.keys; {
		line := fmt.Sprint("ONCE ", lanes.Prefix, "a@", testEpoch.Add(f.now).UnixMicro(), " DEL k", key)
		switch reply := f.run(f.submit(line, "none"))[0]; {
		case bytes.Equal(reply, op.AppendInt(nil, 1)):
			deletes, key = append(deletes, line), key+1
		case !op.IsFault(reply, op.ReceiptsFull) || waits == 100:
			f.Fatalf("%s gives %q, after %d waits", line, reply, waits)
		default:
			waits++
			f.runFor(time.Second)
		}
	}
	f.restart()
	longWindow()
	for key, line := range deletes {
		f.nodes[f.small].SetMemory(Memory{})
		f.run(f.submit(fmt.Sprint("SET k", key, " 5"), "none"), f.submit(line, "none"))
		if exists := f.run(f.submit(fmt.Sprint("EXISTS k", key), "none"))[0]; !bytes.Equal(exists, op.AppendInt(nil, 1)) {
			f.Fatalf("unsafe: %s ran again", line)
		}
	}
	t.Logf("%d deletes took %d waits", len(deletes), waits)
}

func TestTheFloodsHaveEveryWrite(t *testing.T) {
	for _, spec := range command.Specs() {
		uses := func(line string) bool { return strings.HasPrefix(line, strings.ToUpper(spec.Name)+" ") }
		if spec.Write && spec.Name != "once" && !slices.ContainsFunc(slices.Concat(keepingCommands, deletingCommands, collectionCommands, jointCommands, blockingCommands, channelCommands), uses) {
			t.Errorf("no flood has %s", spec.Name)
		}
	}
}

func TestTheClusterMapGrowsOnAFullNode(t *testing.T) {
	f := newFlood(t, 1)
	r := &Request{Kind: Write, Key: []byte{SystemSpace}, Op: (&op.Op{Code: op.Set, Shape: op.Applied, Value: []byte("map")}).Append(nil)}
	f.nodes[0].Submit(r)
	if reply := f.run(r)[0]; !bytes.Equal(reply, op.AppendInt(nil, 1)) {
		t.Errorf("the reply is %q", reply)
	}
}
