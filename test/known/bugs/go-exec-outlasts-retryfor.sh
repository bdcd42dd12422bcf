#!/bin/bash
# Expected to fail.
# All nodes are killed. The Go client's Exec must keep to its RetryFor of 3 s, and to MaxCalls. CONTROL=1 calls Add.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/regrid/regrid/client"
)

func main() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Addrs: os.Args[1:], RetryFor: 3 * time.Second, MaxCalls: 4})
	if err != nil {
		panic(err)
	}
	call := func() time.Duration {
		began := time.Now()
		if os.Getenv("CONTROL") == "" {
			c.Exec(ctx, "INCR", "k")
		} else {
			c.Add(ctx, "k", 1)
		}
		return time.Since(began)
	}
	call()
	for _, word := range strings.Fields(os.Getenv("PIDS")) {
		pid, _ := strconv.Atoi(word)
		syscall.Kill(pid, syscall.SIGKILL)
	}
	time.Sleep(500 * time.Millisecond)
	go call()
	time.Sleep(300 * time.Millisecond)
	took := make(chan time.Duration)
	go func() { took <- call() }()
	time.Sleep(100 * time.Millisecond)
	var refused atomic.Int32
	for range 50 {
		go func() { call(); refused.Add(1) }()
	}
	time.Sleep(time.Second)
	atOnce := refused.Load()
	second := <-took
	if fmt.Println("the second call took", second, "and", atOnce, "of 50 more were refused"); second > 4500*time.Millisecond || atOnce == 0 {
		os.Exit(10)
	}
}
GO
build app
cluster 3; PIDS="${PID[*]}" timeout 100 "$W/app" 127.0.0.1:$((P + 1)) 2>/dev/null; verdict $?
