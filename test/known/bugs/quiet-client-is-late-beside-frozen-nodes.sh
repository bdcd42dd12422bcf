#!/bin/bash
# Expected to fail: a race.
# Quiet Go clients call by datagram. Two of five nodes are frozen, and the others pause for 2 s. No call may take over 4 s.
# A client's few repeats may go to the frozen nodes. CONTROL=1 has the pause alone.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/client"
)

func main() {
	ctx := context.Background()
	secure, _ := client.LoadTLS(os.Args[2] + "/ca.pem")
	password, _ := os.ReadFile(os.Args[2] + "/writer.password")
	var mu sync.Mutex
	var wg sync.WaitGroup
	longest, failed, end := make([]time.Duration, 200), 0, time.Now().Add(18*time.Second)
	for j := range longest {
		c, err := client.Dial(ctx, client.Config{Addrs: strings.Split(os.Args[1], ","), TLS: secure, Password: strings.TrimSpace(string(password))})
		if err != nil {
			fmt.Println(err)
			os.Exit(3)
		}
		wg.Go(func() {
			for i := 0; time.Now().Before(end); i++ {
				began := time.Now()
				_, err := c.Add(ctx, fmt.Sprint(j, "-", i%8), 1)
				mu.Lock()
				if longest[j] = max(longest[j], time.Since(began).Round(100*time.Millisecond)); err != nil {
					failed++
				}
				mu.Unlock()
				time.Sleep(time.Second)
			}
		})
	}
	wg.Wait()
	slices.Sort(longest)
	if fmt.Println(failed, "failed; the longest waits:", longest[190:]); slices.Max(longest) > 4*time.Second {
		os.Exit(10)
	}
}
GO
build app; "$BIN" creds --out "$W/creds" >/dev/null || broken creds
FLAGS="--creds $W/creds"; cluster 5 --creds "$W/creds"
timeout 90 "$W/app" $ALL "$W/creds" & PID[app]=$!
sleep 6; [ "${CONTROL:-}" = 1 ] || kill -STOP ${PID[n1]} ${PID[n2]}
sleep 1; kill -STOP ${PID[n3]} ${PID[n4]} ${PID[n5]}; sleep 2; kill -CONT ${PID[n3]} ${PID[n4]} ${PID[n5]}
wait ${PID[app]}; verdict $?
