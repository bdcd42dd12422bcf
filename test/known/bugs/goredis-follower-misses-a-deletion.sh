#!/bin/bash
# Expected to fail.
# A follower of a prefix uses go-redis with the package. Its Receive outlasts a context, so go-redis drops the connection. A key is deleted before the next
# Receive, and the follower must be told. CONTROL=1 uses ReceiveTimeout, which keeps the connection.
. "$(dirname "$0")/../lib.sh"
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

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx, client := context.Background(), regridredis.New(redis.NewClient, &redis.Options{Addr: os.Args[1]})
	must(client.Set(ctx, "p:k", "v", 0).Result())
	follower := client.PSubscribe(ctx, "p:*")
	fmt.Println(must(follower.ReceiveMessage(ctx)))
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if os.Getenv("CONTROL") == "1" {
		fmt.Println(follower.ReceiveTimeout(ctx, time.Second))
	} else {
		fmt.Println(follower.Receive(brief))
	}
	must(client.Del(ctx, "p:k").Result())
	long, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	message, err := follower.ReceiveMessage(long)
	if fmt.Println("after the deletion:", message, err); err != nil {
		os.Exit(10)
	}
}
GO
go build -C "$KNOWN/../clients/go" -o "$W/follow" "$W/main.go" || broken build
cluster 1
timeout 60 "$W/follow" $ALL; verdict $?
