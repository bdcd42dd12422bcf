package register

import (
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// atPrefixLimit has some keys, of which all but #free are at a level.
func atPrefixLimit(t *testing.T, level ceiling.Level) *tagged {
	g := newTagged(t)
	g.expect(`MSET #text abcdef #count 5 #free 1 -> OK`, `HSET #hash a 1 b 2 -> 2`, `RPUSH #list x y -> 2`, `LEASE.ACQUIRE #lease me 5000 -> [1 1 "me"]`)
	g.prepare = func(o *owner) {
		if !strings.HasSuffix(string(o.key), "free") {
			o.env.Fullness, o.env.NoRoom, o.env.FullPrefix = level, op.PrefixFull, "{t}"
		}
	}
	g.endRound(g.prepare)
	return g
}

func TestAPrefixAtItsLimitRefusesGrowthAndChangesNothing(t *testing.T) {
	g := atPrefixLimit(t, ceiling.Full)
	for _, command := range []string{
		"SET #new 1", "APPEND #text g", "HSET #hash c 3", "RPUSH #list z", "LEASE.ACQUIRE #new me 5000", "ONCE a:1 INCR #count",
		"MSET #free 2 #text abcdefg", "INCR #free; SADD #new x", "DEL #text; RPUSH #list z", "COPY #free #new", "RENAME #free #new",
		"ONCE a:1 RENAME #text #new", "ONCE a:1 MSET #count 55 #text a", "ONCE a:1 RPOPLPUSH #list #list",
		"EVAL redis.call('del',KEYS[1])redis.call('hset',KEYS[2],'c',3) 2 #free #hash",
	} {
		g.expect(command + " -> -OOM the keys with this prefix")
	}
	for key, o := range g.owners {
		if o.register.Changed() {
			t.Errorf("%s has changed", key)
		}
	}
}

func TestAPrefixFarOverItsLimitStillShrinksAndRenews(t *testing.T) {
	for _, level := range []ceiling.Level{ceiling.Full, ceiling.Scarce} {
		atPrefixLimit(t, level).expect(
			`INCR #count -> 6`,
			`MSET #count 7 #free longer -> OK`,
			`ONCE a:1 LEASE.RENEW #lease 1 5000 -> [1 2]`,
			`ONCE b:1 SET #text abc -> OK`,
			`ONCE c:1 MSET #count 8 #text a -> OK`,
			`ONCE d:1 HDEL #hash a -> 1`,
			`ONCE e:1 LPOP #list -> "x"`,
			`ONCE f:1 DEL #absent #hash -> 1`,
			`ONCE g:1 RENAME #text #free -> OK`,
			`ONCE h:1 LEASE.RELEASE #lease 1 -> [1 3]`,
			`ONCE e:1 LPOP #list -> "x"`,
		)
	}
}

func TestDeletesOfAbsentKeysLeaveReceiptsOnlyUpToABound(t *testing.T) {
	atPrefixLimit(t, ceiling.Full).expect(`ONCE a:1 DEL #x -> 0`, `ONCE b:1 DEL #y #z -> 0`, `ONCE c:1 LEASE.RENEW #lease 7 5000 -> [0 1]`)
	atPrefixLimit(t, ceiling.Scarce).expect(`ONCE a:1 DEL #x -> -OOM`, `ONCE b:1 DEL #y #z -> -OOM`, `ONCE c:1 LEASE.RENEW #lease 7 5000 -> -OOM`)
}

func TestASortedSetsIndexCountsAtAPrefixsLimit(t *testing.T) {
	g := newTagged(t)
	g.expect("SET #text " + strings.Repeat("x", 300) + " -> OK")
	g.prepare = func(o *owner) { o.env.Fullness, o.env.NoRoom, o.env.FullPrefix = ceiling.Full, op.PrefixFull, "{t}" }
	g.endRound(g.prepare)
	g.expect(
		"DEL #text; ZADD #text 1 "+strings.Repeat("m", 200)+" -> -OOM",
		"DEL #text; ZADD #text 1 "+strings.Repeat("m", 100)+" -> [1 1]",
	)
}

func TestRemovalsFromAbsentCollectionsAreAnsweredLikeDeletes(t *testing.T) {
	atPrefixLimit(t, ceiling.Full).expect(`ONCE a:1 HDEL #x f -> 0`, `ONCE b:1 LPOP #y -> nil`, `ONCE c:1 HSET #z f 1 -> -OOM`)
	atPrefixLimit(t, ceiling.Scarce).expect(`ONCE a:1 HDEL #x f -> -OOM`)
}
