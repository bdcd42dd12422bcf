#!/bin/bash
# Expected to fail: a race.
# Two of five nodes freeze, and the cluster fails over. Go clients then write 64 KiB each. No write may take over 2 s.
# About one in 200 is sent apart as a slow upload, and to the other frozen node. CONTROL=1 writes 63 KiB.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/regrid/regrid/client"
)

func main() {
	ctx := context.Background()
	secure, _ := client.LoadTLS(os.Args[2] + "/ca.pem")
	password, _ := os.ReadFile(os.Args[2] + "/writer.password")
	value := make([]byte, 64<<10)
	if os.Getenv("CONTROL") == "1" {
		value = value[:63<<10]
	}
	signal := func(s syscall.Signal, nodes ...int) {
		for _, i := range nodes {
			pid, _ := strconv.Atoi(os.Args[3+i%5])
			syscall.Kill(pid, s)
		}
	}
	slow := 0
	for turn := 0; turn < 6 && slow == 0; turn++ {
		var clients []*client.Client
		for range 40 {
			c, err := client.Dial(ctx, client.Config{Addrs: os.Args[1:2], TLS: secure, Password: string(password[:len(password)-1])})
			if err != nil {
				fmt.Println(err)
				os.Exit(3)
			}
			for i := range 15 {
				c.Set(ctx, fmt.Sprint("k", i), value)
			}
			clients = append(clients, c)
		}
		signal(syscall.SIGSTOP, turn, turn+1)
		time.Sleep(500 * time.Millisecond) // The cluster's own failover is over.
		var waits []time.Duration
		var mu sync.Mutex
		var wg sync.WaitGroup
		for j, c := range clients {
			for i := range 3 {
				wg.Go(func() {
					began := time.Now()
					_, err := c.Set(ctx, fmt.Sprint("k", 3*j+i), value)
					mu.Lock()
					defer mu.Unlock()
					if waits = append(waits, time.Since(began).Round(time.Millisecond)); err != nil || time.Since(began) > 2*time.Second {
						slow++
					}
				})
			}
		}
		wg.Wait()
		fmt.Print("longest ", slices.Max(waits), "; ")
		signal(syscall.SIGCONT, turn, turn+1)
		for _, c := range clients {
			c.Close()
		}
		time.Sleep(3 * time.Second)
	}
	if fmt.Println(slow, "writes took over 2 s"); slow > 0 {
		os.Exit(10)
	}
}
GO
build app; "$BIN" creds --out "$W/creds" >/dev/null || broken creds
FLAGS="--creds $W/creds"; cluster 5 --creds "$W/creds"
timeout 90 "$W/app" 127.0.0.1:$((P + 1)) "$W/creds" ${PID[n1]} ${PID[n2]} ${PID[n3]} ${PID[n4]} ${PID[n5]}; verdict $?
