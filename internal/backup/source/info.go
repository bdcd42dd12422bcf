package source

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"

	"github.com/regrid/regrid/internal/op"
)

const (
	// leastRoom is for a copy's connections and small replies.
	leastRoom = 8 << 20
	// mostCompression is how much LZF, with which a server may store lists, can shrink anything: 264 bytes to 3.
	mostCompression = 88

	stopEvicting = "set its maxmemory-policy to noeviction, or raise its maxmemory"
)

var errWouldEvict = errors.New("to be read, it could make the source evict keys; " + stopEvicting)

// info is what a server says of itself.
type info map[string]string

func parseInfo(reply any, err error) (info, error) {
	text, err := redis.String(reply, err)
	fields := info{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields, err
}

// identify learns what a node is, before anything is read from it.
func (n *node) identify() (err error) {
	if n.info, err = parseInfo(n.do("INFO")); err != nil {
		return n.failed(fmt.Errorf("a copy needs INFO, to tell what it reads from: %w", err))
	}
	return nil
}

func (i info) checkReadable() error {
	switch {
	case i["role"] == "" || i["run_id"] == "":
		return errors.New("its INFO has no role or no run_id, so a failover would go unnoticed")
	case i["role"] != "master":
		return errors.New("it is a replica, which may lack keys or have old values; name its primary")
	case i.evicts() && i.room() < leastRoom:
		return errors.New("it has so little memory left that a copy could make it evict keys; " + stopEvicting)
	}
	return nil
}

func (i info) evicts() bool { return i["maxmemory"] != "0" && i["maxmemory_policy"] != "noeviction" }

// room is how many bytes of replies a server may hold for the copy, which count toward its limit. It is half of what is free.
func (i info) room() int64 {
	if i["maxmemory"] == "0" {
		return math.MaxInt64
	}
	limit, _ := strconv.ParseInt(i["maxmemory"], 10, 64) // A server that does not say has none.
	used, _ := strconv.ParseInt(i["used_memory"], 10, 64)
	return (limit - used) / 2
}

// spare leaves a key out, unless its reply is sure to evict nothing.
func (i info) spare(k *Key) {
	if !i.evicts() || !k.wanted() {
		return
	}
	if k.Type == op.List {
		k.bytes *= mostCompression
	}
	if k.unmeasured || k.bytes > i.room() {
		k.Unfit, k.bytes = errWouldEvict, 0
	}
}

// checkSame follows every read, on its connection. A key's absence means nothing if the server has lost keys, or is another.
func (n *node) checkSame(conn redis.Conn) error {
	now, err := parseInfo(conn.Do("INFO"))
	changed := func(field string) bool { return now[field] != n.info[field] }
	switch {
	case err != nil:
	case changed("run_id"):
		err = errors.New("it has restarted, or its address leads to another server, so keys could be missed")
	case changed("role") || changed("master_replid2"): // The latter is set as a replica is promoted.
		err = errors.New("its role has changed, so keys could be missed")
	case changed("evicted_keys"):
		err = errors.New("it has evicted keys since the copy began; " + stopEvicting)
	}
	return n.failed(err)
}
