// Waiters takes turns at one lease until it is killed. Its arguments are a node's address and the waiters' names.
// It counts grants in the key of each name, and in "overlaps" those during which another had the lease.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/regrid/regrid/client"
)

func main() {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Addrs: os.Args[1:2], RetryFor: time.Minute})
	check(err)
	for _, name := range os.Args[2:] {
		go func() {
			for {
				takeTurn(ctx, c, name)
			}
		}()
	}
	select {}
}

func takeTurn(ctx context.Context, c *client.Client, name string) {
	add := func(key string, delta int64) int64 {
		sum, err := c.Add(ctx, key, delta)
		check(err)
		return sum.Number
	}
	lease, err := c.Acquire(ctx, "van", name, time.Hour)
	check(err)
	if add("holders", 1) != 1 {
		add("overlaps", 1)
	}
	add(name, 1)
	add("holders", -1)
	check(lease.Release(ctx))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
