package front

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// startKeysRig answers each request with its keys.
func startKeysRig(t *testing.T, config Config) *rig {
	r := startRig(t, config)
	r.answerWith(func(req *engine.Request) {
		keys := slices.AppendSeq([][]byte{req.Key[1:]}, op.OtherKeys(req.Op))
		req.Reply = op.AppendText(req.Reply, op.Status, strings.ReplaceAll(fmt.Sprintf("%s", keys), "{t}", ""))
	})
	return r
}

func TestKeysOfOneSlotShareARequestThatBelongsToTheFirst(t *testing.T) {
	startKeysRig(t, Config{}).dial().converse(`
		MGET {t}b {t}a {t}b                 -> [b a]
		ONCE x:1 DEL {t}b t                 -> [b t]
		ZUNIONSTORE {t}c 2 {t}a {t}b junk   -> [c a b]
		REG.SET {t}a iflease IFLEASE {t}l 1 -> [a l]
		MULTI                               -> OK
		PING                                -> QUEUED
		EVAL return 0                       -> QUEUED
		INCRBY {t}c x                       -> QUEUED
		MSET {t}a 1 {t}c 1                  -> QUEUED
		ONCE x:2 EXEC {t}d 1 {t}a 1         -> [c a d]`)
}

func TestTooManyKeysOfOneSlotAreRefusedAndNotSplit(t *testing.T) {
	most := " {t}" + strings.Join(numberedKeys(op.MaxKeys), " {t}")
	const refused = " -> -ERR an atomic command, transaction or script may name at most...\n"
	startKeysRig(t, Config{}).dial().converse("DEL" + most + most + " -> [k0 k1 ...\n" +
		"DEL t" + most + refused + "MGET t" + most + refused + "WATCH t" + most + refused + "UNWATCH -> OK\n" +
		"MULTI -> OK\nGET t -> QUEUED\nEXISTS" + most + " -> QUEUED\nEXEC" + refused +
		"RENAME t {t}" + strings.Repeat("k", op.MaxKey) + " -> -ERR key is longer...")
}

func TestEachKeyNeedsItsOwnRight(t *testing.T) {
	startKeysRig(t, withUsers(t, "user app on >p ~{t}own* %R~{t}read %W~{t}write +@all")).dial().takeTurns(`
		AUTH app p                          -> OK
		MSET {t}own 1 {t}write 1            -> [own write]
		MSET {t}own 1 {t}read 1             -> -NOPERM ...
		MGET {t}own {t}write                -> -NOPERM ...
		DEL {t}own {t}read                  -> -NOPERM ...
		COPY {t}read {t}write               -> [read write]
		ONCE x:1 COPY {t}read {t}write      -> -NOPERM ...
		COPY {t}write {t}own                -> -NOPERM ...
		RENAME {t}write {t}own              -> -NOPERM ...
		RENAME {t}read {t}own               -> -NOPERM ...
		LMOVE {t}own {t}read LEFT LEFT      -> -NOPERM ...
		SUNIONSTORE {t}write {t}read        -> [write read]
		SUNIONSTORE {t}own {t}write         -> -NOPERM ...
		ZINTERSTORE {t}write 1 {t}write     -> -NOPERM ...
		EVAL return 2 {t}own {t}read        -> -NOPERM ...
		EVAL_RO return 2 {t}own {t}read     -> [own read]
		REG.DEL {t}write IFLEASE {t}read 1  -> [write read]
		REG.DEL {t}own IFLEASE {t}write 1   -> -NOPERM ...
		REG.DEL {t}write IFLEASE {t}write 1 -> -NOPERM ...
		MULTI                               -> OK
		INCR {t}own                         -> QUEUED
		ONCE x:1 EXEC {t}write 1            -> -NOPERM ...
		WATCH {t}own {t}write               -> -NOPERM ...`)
}
