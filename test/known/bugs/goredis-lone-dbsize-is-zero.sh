#!/bin/bash
# A race.
# A stock go-redis cluster client sends DBSIZE by Do, which goes to one node. It must not get 0 for 300 keys. CONTROL=1 calls DBSize.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, code := context.Background(), 0
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:], MaxRetries: -1, MaxRedirects: -1})
	for i := range 300 {
		c.Set(ctx, fmt.Sprint("k", i), 1, 0)
	}
	for range 6 {
		count, err := c.Do(ctx, "dbsize").Int64()
		if os.Getenv("CONTROL") != "" {
			count, err = c.DBSize(ctx).Result()
		}
		if fmt.Println(count, err); count == 0 && err == nil {
			code = 10
		}
	}
	os.Exit(code)
}
GO
build app "$KNOWN/../clients/go"
cluster 3; timeout 100 "$W/app" 127.0.0.1:$((P + 1)); verdict $?
