// Package x is an experiment's switches and timers. All machines take the modes of X_LIST in turn, by the wall clock.
package x

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

type Mode struct {
	V                                        map[string]time.Duration
	Name                                     string
	NoPace, Unpin, Wide, Narrow, Idle, Slice bool
	Third, NoSpin                            bool
	Neglect                                  time.Duration
	Gap, Rest, Least, Gather                 time.Duration
}

var current atomic.Pointer[Mode]

func Now() *Mode { return current.Load() }

func init() {
	var modes []*Mode
	for _, name := range strings.Split(os.Getenv("X_LIST"), " ") {
		v := map[string]time.Duration{"neglect": 2 * time.Millisecond, "rest": 400 * time.Microsecond}
		for _, p := range strings.Split(name, ",") {
			k, s, has := strings.Cut(p, "=")
			n, _ := strconv.Atoi(s)
			if v[k] = time.Duration(n) * time.Microsecond; !has {
				v[k] = 1
			}
		}
		modes = append(modes, &Mode{v, name, v["nopace"] > 0, v["unpin"] > 0, v["wide"] > 0, v["narrow"] > 0, v["idle"] > 0, v["slice"] > 0, v["third"] > 0, v["nospin"] > 0, v["neglect"], v["gap"], v["rest"], v["least"], v["gather"]})
	}
	current.Store(modes[0])
	go func() {
		out := json.NewEncoder(os.Stdout)
		for {
			next := time.Now().Unix() + 1
			time.Sleep(time.Until(time.Unix(next, 0)))
			current.Store(modes[next/2%int64(len(modes))])
			if len(os.Args) > 1 && os.Args[1] == "serve" {
				line := map[string]any{"unix": next - 1}
				for i, name := range names {
					line[name] = []int64{stats[i][0].Swap(0), stats[i][1].Swap(0)}
				}
				out.Encode(line)
			}
		}
	}()
}

const (
	In = iota
	Inbox
	Srv
	Commit
	Round
	Frame
	Trip
	Gap
	Base
	Wide
	LinkIn
	LinkOut
	Oversleep
	Window
	Target
	Delay
	ForStep
)

var names = []string{"in", "inbox", "srv", "commit", "round", "frame", "trip", "gap", "base", "wide", "linkin", "linkout", "oversleep", "window", "target", "delay", "forstep"}
var stats [20][8]atomic.Int64

func Add(id int, d time.Duration) {
	if rand.Uint32()&15 == 0 {
		stats[id][0].Add(16)
		stats[id][1].Add(16 * int64(d))
	}
}
func Note(id int, d time.Duration) {
	stats[id][0].Add(1)
	stats[id][1].Add(int64(d))
}
func Since(id int, t time.Time) { Add(id, time.Since(t)) }
