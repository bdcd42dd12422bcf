// Promo lets 5,000 riders race for 1,000 redemptions of a code, and each try twice.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/examples/recipes"
)

const (
	code   = "example:promo:"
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

	promo := recipes.Promo{Client: c, Key: code + "{" + rand.Text() + "}", Supply: supply}
	if err := promo.Open(ctx, 10*time.Minute); err != nil {
		return err
	}
	var winners atomic.Int64
	var group errgroup.Group
	for try := range 2 * riders {
		group.Go(func() error {
			verdict, err := redeem(ctx, promo, fmt.Sprint("rider-", try/2))
			if verdict == recipes.Admitted {
				winners.Add(1)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	counted, err := promo.Count(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("%d of %d riders got the discount, and the counter says %d\n", winners.Load(), riders, counted)
	return promo.Delete(ctx)
}

func redeem(ctx context.Context, promo recipes.Promo, rider string) (recipes.Verdict, error) {
	quick, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	verdict, err := promo.Redeem(quick, rider)
	if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrUnknown) {
		// Time ran out after the write was sent. The same id gets the first answer.
		verdict, err = promo.Redeem(ctx, rider, client.WithID(failure.ID))
	} else if errors.Is(err, client.ErrNotApplied) && quick.Err() != nil {
		// Time ran out, and the write can never run. So it is simply made again.
		verdict, err = promo.Redeem(ctx, rider)
	}
	return verdict, err
}
