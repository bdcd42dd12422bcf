#!/bin/bash
# Expected to fail.
# A follower with the go-redis package shortens Channel's send timeout, and is busy for longer. The states that go-redis drops do not come again.
# CONTROL=1 keeps the default.
. "$(dirname "$0")/../lib.sh"
cluster 1
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/regrid/regrid/clients/go/regridredis"
)

func main() {
	ctx, c := context.Background(), regridredis.New(redis.NewClient, &redis.Options{Addr: os.Args[1]})
	if err := c.MSet(ctx, "{p}a", 1, "{p}b", 1, "{p}c", 1, "{p}d", 1).Err(); err != nil {
		panic(err)
	}
	options := []redis.ChannelOption{redis.WithChannelSize(1)}
	if os.Getenv("CONTROL") == "" {
		options = append(options, redis.WithChannelSendTimeout(100*time.Millisecond))
	}
	messages := c.PSubscribe(ctx, "{p}*").Channel(options...)
	<-messages
	time.Sleep(2 * time.Second)
	for heard := 1; heard < 4; heard++ {
		select {
		case <-messages:
		case <-time.After(5 * time.Second):
			fmt.Println("it heard of", heard, "keys of 4")
			os.Exit(10)
		}
	}
}
GO
build follower "$KNOWN/../clients/go"
timeout 60 "$W/follower" "127.0.0.1:$((P + 1))"; verdict $?
