// Promo lets 5,000 riders race for 1,000 redemptions of a code.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
)

const (
	code   = "example:promo:ENCORE"
	supply = 1000
	riders = 5000
)

func main() {
	addr := flag.String("addr", "127.0.0.1:7400", "client address of any node")
	flag.Parse()
	if err := run(context.Background(), *addr); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, addr string) error {
	c, err := client.Dial(ctx, client.Config{Addrs: []string{addr}})
	if err != nil {
		return err
	}
	defer c.Close()

	if _, err := c.Delete(ctx, code); err != nil { // left by an earlier run
		return err
	}
	var winners atomic.Int64
	var group errgroup.Group
	for range riders {
		group.Go(func() error {
			won, err := redeem(ctx, c)
			if won {
				winners.Add(1)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	counted, err := c.Number(ctx, code)
	if err == nil {
		fmt.Printf("%d of %d riders got the discount, and the counter says %d\n", winners.Load(), riders, counted)
	}
	return err
}

func redeem(ctx context.Context, c *client.Client) (bool, error) {
	quick, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	count, err := c.Add(quick, code, 1, client.Max(supply))
	if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrUnknown) {
		// Time ran out after the write was sent. Under the same id it cannot count twice.
		count, err = c.Add(ctx, code, 1, client.Max(supply), client.WithID(failure.ID))
	}
	return count.Applied, err
}
