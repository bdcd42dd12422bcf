package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

const (
	surveyKeys = 256
	scanners   = 16
	// surveyWrites is the most keys that change between two listings.
	surveyWrites = 48
	// A listing goes over the whole cluster, so it is followed by a rest this many
	// times as long, up to surveyRest.
	restFactor, surveyRest = 2, 20 * time.Second
	// maxExportLine has room for the largest value, escaped.
	maxExportLine = 8 << 20
)

var surveyClass = &class{name: "survey"}

// listing is what a scan or an export said of the survey's keys.
type listing map[string][]listed

// listed is a line of an export. A scan gives only the key.
type listed struct {
	Key     string
	Version uint64
	Value   string
}

// surveyor checks SCAN or export. It alone writes its keys, and not while it
// lists them, so it knows exactly what a listing must hold.
type surveyor struct {
	*caller
	name      string
	list      func(*caller) (listing, error)
	done      *atomic.Int64
	registers []*register
}

// run lists until stop ends, and sees the last listing through.
func (s *surveyor) run(stop context.Context) {
	defer s.own.close()
	for range surveyKeys {
		s.registers = append(s.registers, s.newRegister(surveyClass, false))
	}
	for stop.Err() == nil {
		s.round(stop)
	}
	for _, r := range s.registers {
		s.archive.put(r)
	}
}

// round reads what it wrote only after the listing, which must not depend on a
// read having repaired anything.
func (s *surveyor) round(stop context.Context) {
	doubtful := map[*register]bool{}
	for i := 0; i < surveyWrites && stop.Err() == nil; i++ {
		write := s.set()
		if s.oneIn(3) {
			write = command(history.Command{Kind: history.Del})
		}
		if r := s.registers[s.rng.IntN(surveyKeys)]; !s.do(r, write).Settled() {
			doubtful[r] = true
		}
	}
	start := s.Now()
	found, err := s.list(s.caller)
	took := s.Now() - start
	if err != nil {
		s.unlisted.Add(1)
		s.trouble("%9.3fs %s gave up after %v: %v\n", start.Seconds(), s.name, took, err)
	}
	for i, r := range s.registers {
		// A write whose fate stayed unknown may have landed during the listing.
		sure := len(r.carry.Open) == 0 && !doubtful[r]
		if len(r.ops) > 0 && !s.conclude(r) {
			s.registers[i] = s.newRegister(surveyClass, false)
		} else if err == nil && sure && !agrees(found[r.key], r.carry.State) {
			s.Breach(fmt.Sprintf("%s from %v to %v listed %s as %+v, but it was %+v throughout", s.name, start, start+took, r.key, found[r.key], r.carry.State))
		}
	}
	if err == nil {
		s.done.Add(1)
	}
	wait.For(stop, min(restFactor*took, surveyRest))
}

func agrees(found []listed, state history.State) bool {
	if !state.Present || len(found) != 1 {
		return !state.Present && len(found) == 0
	}
	l := found[0]
	return l == listed{Key: l.Key} || (l.Version == state.Version && l.Value == strconv.FormatInt(state.Value, 10))
}

// scan goes through parts of the slots side by side.
func (c *caller) scan() (listing, error) {
	const span = keyslot.Count / scanners
	var parts [scanners][]string
	var group errgroup.Group
	for i := range parts {
		group.Go(func() (err error) {
			parts[i], err = c.scanSlots(i*span, (i+1)*span)
			return err
		})
	}
	err, found := group.Wait(), listing{}
	for _, key := range slices.Concat(parts[:]...) {
		found.add(listed{Key: key})
	}
	return found, err
}

// scanSlots asks the next node for each page, and asks again after any error.
func (c *caller) scanSlots(from, to int) (keys []string, err error) {
	cursor := strconv.FormatInt(int64(from)<<32, 10)
	for turn := from; c.ctx.Err() == nil; turn++ {
		nodes := *c.endpoints.Load()
		attempt, cancel := context.WithTimeout(c.ctx, patience)
		page, err := c.config.Target.Do(attempt, nodes[turn%len(nodes)].addr,
			"SCAN", cursor, "MATCH", c.keyPrefix(surveyClass)+"*", "COUNT", "1000", "ENDSLOT", strconv.Itoa(to))
		cancel()
		if err != nil {
			wait.For(c.ctx, retryDelay)
			continue
		}
		if len(page.Elems) != 2 || page.Elems[1].Kind != resp.Array {
			c.Breach(fmt.Sprintf("SCAN %s got the reply %.200s", cursor, page))
			return nil, errShape
		}
		for _, key := range page.Elems[1].Elems {
			keys = append(keys, string(key.Bytes))
		}
		cursor = string(page.Elems[0].Bytes)
		if cursor == "0" {
			return keys, nil
		}
	}
	return nil, c.ctx.Err()
}

func (l listing) add(item listed) { l[item.Key] = append(l[item.Key], item) }

func (c *caller) export() (listing, error) {
	target := c.config.Target
	target.Addrs = nil
	for _, e := range *c.endpoints.Load() {
		target.Addrs = append(target.Addrs, e.addr)
	}
	file, sink := io.Pipe()
	defer file.Close()
	go func() { sink.CloseWithError(c.config.Export(c.ctx, target, sink)) }()

	found, prefix, sums := listing{}, []byte(c.keyPrefix(surveyClass)), bankSums{}
	lines := bufio.NewScanner(file)
	for lines.Buffer(nil, maxExportLine); lines.Scan(); {
		var item listed
		if bytes.Contains(lines.Bytes(), prefix) && json.Unmarshal(lines.Bytes(), &item) == nil {
			found.add(item)
		}
		sums.add(lines.Bytes())
	}
	for bank, sum := range sums {
		if sum != 0 && lines.Err() == nil {
			c.Breach(fmt.Sprintf("an export has half of a transfer: the accounts of %s} add up to %d", bank, sum))
		}
	}
	return found, lines.Err()
}
