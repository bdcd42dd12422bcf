#!/bin/bash
# A race.
# 3,000 go-redis clients with MinIdleConns are made, and the first command of each must succeed. CONTROL=1 sets no MinIdleConns.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
	"github.com/regrid/regrid/clients/go/regridredis"
)

func main() {
	options := redis.Options{Addr: os.Args[1], PoolSize: 1, MinIdleConns: 1, DialerRetries: 1}
	if os.Getenv("CONTROL") != "" {
		options.MinIdleConns = 0
	}
	for i := range 3000 {
		c := regridredis.New(redis.NewClient, &options)
		if err := c.Ping(context.Background()).Err(); err != nil {
			fmt.Println("client", i, "got:", err)
			os.Exit(10)
		}
		c.Close()
	}
}
GO
build app "$KNOWN/../clients/go"
cluster 1; timeout 100 "$W/app" 127.0.0.1:$((P + 1)) 2>/dev/null; verdict $?
