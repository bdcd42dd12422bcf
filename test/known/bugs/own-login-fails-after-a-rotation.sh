#!/bin/bash
# Expected to fail: a race.
# A client of the go-redis package logs in from OnConnect, and sends datagrams. Its password is changed by the manual's steps.
# The next write must succeed. No connection is open for a node to close, so OnConnect is not run again. CONTROL=1 sends no datagrams.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/clients/go/regridredis"
)

func check(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(3)
	}
}

func allow(passwords ...string) {
	line := "user app on"
	for _, p := range passwords {
		line += fmt.Sprintf(" #%x", sha256.Sum256([]byte(p)))
	}
	check(os.WriteFile(os.Args[2]+"/new", []byte(line+" ~* +@all\n"), 0o600))
	check(os.Rename(os.Args[2]+"/new", os.Args[2]+"/users.acl"))
	for _, word := range os.Args[3:] {
		pid, _ := strconv.Atoi(word)
		check(syscall.Kill(pid, syscall.SIGHUP))
	}
	time.Sleep(time.Second)
}

func main() {
	ctx := context.Background()
	secure, err := client.LoadTLS(os.Args[2] + "/ca.pem")
	check(err)
	var password atomic.Value
	password.Store("secret-0")
	allow("secret-0")
	rdb := regridredis.NewWith(redis.NewClient, &redis.Options{Addr: os.Args[1], TLSConfig: secure,
		OnConnect: func(ctx context.Context, c *redis.Conn) error {
			return c.AuthACL(ctx, "app", password.Load().(string)).Err()
		},
	}, regridredis.Settings{NoDatagrams: os.Getenv("CONTROL") == "1"})
	for turn := range 3 {
		for range 40 {
			check(rdb.Incr(ctx, "n").Err())
			time.Sleep(100 * time.Millisecond)
		}
		old, next := fmt.Sprint("secret-", turn), fmt.Sprint("secret-", turn+1)
		allow(old, next)
		password.Store(next)
		check(rdb.Incr(ctx, "n").Err())
		allow(next)
		if err := rdb.Incr(ctx, "n").Err(); err != nil {
			fmt.Println("the next write:", err)
			os.Exit(10)
		}
	}
}
GO
build app "$KNOWN/../clients/go"; secure_cluster 3 <<<'# The program writes its user.'
timeout 90 "$W/app" 127.0.0.1:$((P + 1)) "$W/creds" ${PID[n1]} ${PID[n2]} ${PID[n3]}; verdict $?
