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
	// lookFor is how long the rider stays after the last report.
	lookFor = 200 * time.Millisecond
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
	following, stop := context.WithCancel(ctx)
	defer stop()
	followed := make(chan error, 1)
	go func() {
		followed <- recipes.Follow(following, c, []string{zone, "example:surge:airport"}, func(zone string, multiplier float64) {
			fmt.Printf("a rider sees %.2f in %s\n", multiplier, zone)
		})
	}()

	var group errgroup.Group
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
	if err != nil {
		return err
	}
	fmt.Printf("one scripted report eased it to %.4f\n", eased)

	select {
	case err := <-followed:
		return err
	case <-time.After(lookFor):
		return nil
	}
}
