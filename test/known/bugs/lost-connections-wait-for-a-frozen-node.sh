#!/bin/bash
# Expected to fail: a race.
# Quiet Go clients with TLS call over TCP. One node freezes just as a firewall forgets all open connections. No call may take over 10 s.
# A client that spends its one handshake on that node waits 12 s for the next. CONTROL=1 freezes no node.
. "$(dirname "$0")/../lib.sh"
tools nft ss; inside --net; ip link set lo up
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
	longest, failed, end := make([]time.Duration, 20), 0, time.Now().Add(25*time.Second)
	for j := range longest {
		c, err := client.Dial(ctx, client.Config{Addrs: strings.Split(os.Args[1], ","), NoDatagrams: true, TLS: secure, Password: strings.TrimSpace(string(password))})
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
	if fmt.Println(failed, "failed; each client's longest wait:", longest); longest[19] > 10*time.Second {
		os.Exit(10)
	}
}
GO
build app; "$BIN" creds --out "$W/creds" >/dev/null || broken creds
FLAGS="--creds $W/creds"; cluster 5 --creds "$W/creds"
timeout 90 "$W/app" $ALL "$W/creds" & PID[app]=$!
sleep 9
ports=$(ss -Htn state established "( dport > :$P and dport <= :$((P + 5)) )" | awk '{ sub(/.*:/, "", $3); print $3 }' | sort -u | paste -sd,)
nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in tcp sport { $ports } tcp dport $((P + 1))-$((P + 5)) drop" || broken nft
[ "${CONTROL:-}" = 1 ] || kill -STOP ${PID[n1]}
wait ${PID[app]}; verdict $?
