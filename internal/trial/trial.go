// Package trial has switches that all nodes flip together, each second of the wall clock.
package trial

import (
	"encoding/json"
	"os"
	"sync/atomic"
	"time"
)

// Knobs are in microseconds. Zero is as the code was.
type Knobs struct{ NoChores, Period, Speak, Wide, Grow, Cap, Turn, Links, Tend, Lead int64 }

var now atomic.Pointer[Knobs]

// K returns the present ones.
func K() *Knobs { return now.Load() }

// US converts one.
func US(knob int64, otherwise time.Duration) time.Duration {
	if knob == 0 {
		return otherwise
	}
	return time.Duration(knob) * time.Microsecond
}

func init() {
	now.Store(new(Knobs))
	place.Store(15)
	var all []Knobs
	if json.Unmarshal([]byte(os.Getenv("TRIAL")), &all) != nil || len(os.Args) < 2 || os.Args[1] != "serve" {
		return
	}
	go func() {
		for {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 50*time.Millisecond)))
			if _, err := os.Stat("/tmp/trial-on"); err == nil {
				place.Store(time.Now().Unix() % int64(len(all)))
				now.Store(&all[place.Load()])
			} else if place.Swap(15) != 15 {
				dump(len(all))
			}
		}
	}()
}
