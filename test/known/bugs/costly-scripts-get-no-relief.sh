#!/bin/bash
# Expected to fail: a race.
# Three nodes of one core run scripts of under a millisecond, at 60% of what they can do. Other programs then take two thirds of one node's core.
# It must give slots away, so that calls stop failing. Costly calls are refused before they count as a queue. CONTROL=1 has no other programs.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/client"
)

func main() {
	const share, seconds, steps, callers = 0.6, 14, 20000, 200
	c, err := client.Dial(context.Background(), client.Config{Addrs: strings.Split(os.Args[1], ","), NoDatagrams: true})
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	script := fmt.Sprintf("local x = 0 for i = 1, %d do x = x + i end return redis.call('INCR', KEYS[1])", steps)
	var mu sync.Mutex
	var waits []time.Duration
	var failed int
	call := func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		began := time.Now()
		_, err := c.Eval(ctx, script, "k"+strconv.Itoa(rand.N(50000)), nil)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			waits = append(waits, time.Since(began))
		} else {
			failed++
		}
	}
	take := func() (w []time.Duration, f int) {
		mu.Lock()
		defer mu.Unlock()
		w, f, waits, failed = waits, failed, nil, 0
		return
	}
	var group sync.WaitGroup
	until := time.Now().Add(5 * time.Second)
	for range callers {
		group.Go(func() {
			for time.Now().Before(until) {
				call()
			}
		})
	}
	time.Sleep(time.Second)
	take()
	group.Wait()
	w, _ := take()
	capacity := float64(len(w)) / 4
	rate := share * capacity
	fmt.Println("ready", int(capacity), int(rate))
	began := time.Now()
	go func() {
		for n := 0; ; time.Sleep(time.Millisecond) {
			for ; float64(n) < time.Since(began).Seconds()*rate; n++ {
				go call()
			}
		}
	}()
	for s := 1; s <= seconds; s++ {
		time.Sleep(time.Until(began.Add(time.Duration(s) * time.Second)))
		w, f := take()
		fmt.Println("second", s, len(w), f)
	}
}
GO
build app; FLAGS="--max-memory 1GiB"; pinned_cluster
: >"$W/out"; taskset -c ${CORES[0]} "$W/app" $ALL >>"$W/out" 2>&1 & PID[app]=$!
until grep -q '^second 2 ' "$W/out"; do running app || broken "$(tail -1 "$W/out")"; sleep 0.1; done
[ -n "${CONTROL:-}" ] || ONE_CORE="taskset -c ${CORES[1]}" crowd 2
wait ${PID[app]}; unset 'PID[app]'
metrics 1 | grep ^regrid_slots_owned
awk '$1 == "second" && $2 > 8 { good += $3; bad += $4; seconds += $4 > 0 }
	END { print bad " of " good + bad " calls failed in the last 6 s"; exit (seconds >= 4) * 10 }' "$W/out"
verdict $?
