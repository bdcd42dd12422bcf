// Surge keeps a zone's price multiplier as a moving average of demand, first
// with a Go function and then with a script, while a rider's app watches it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/examples/recipes"
)

const (
	zone    = "example:surge:stadium"
	reports = 100
	// weight is the share of one report in the average.
	weight = 0.02
)

func average(demand float64) client.UpdateFunc {
	return func(current []byte) ([]byte, error) {
		surge, err := strconv.ParseFloat(string(current), 64)
		if err != nil {
			return nil, err
		}
		return fmt.Appendf(nil, "%.4f", surge+weight*(demand-surge)), nil
	}
}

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

	calm, err := c.Set(ctx, zone, []byte("1.0"))
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		changed, err := c.Wait(ctx, zone, calm.Version)
		if err == nil {
			fmt.Printf("a rider sees the surge move to %s\n", changed.Data)
		}
		return err
	})
	for range reports {
		group.Go(func() error {
			_, err := c.Update(ctx, zone, average(3))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	peak, err := c.Get(ctx, zone)
	if err != nil {
		return err
	}
	fmt.Printf("%d reports, folded into %d swaps, raised it to %s\n", reports, peak.Version-calm.Version, peak.Data)

	// A script suits a register that many processes write, since they then never conflict.
	surge := recipes.Surge{Client: c, Key: zone, Weight: weight, Ceiling: 5, Fresh: time.Minute}
	eased, err := surge.Report(ctx, 1)
	if err == nil {
		fmt.Printf("one scripted report eased it to %.4f\n", eased)
	}
	return err
}
