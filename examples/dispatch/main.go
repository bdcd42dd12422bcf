// Dispatch has three dispatchers take turns at one driver, under a lease.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/examples/recipes"
)

const driver = "example:dispatch:{driver-17}"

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

	if _, err := c.Delete(ctx, recipes.Beside(driver, "minutes")); err != nil { // left by an earlier run
		return err
	}
	var group errgroup.Group
	for _, name := range []string{"north", "south", "airport"} {
		group.Go(func() error { return dispatch(ctx, c, name) })
	}
	return group.Wait()
}

func dispatch(ctx context.Context, c *client.Client, name string) (err error) {
	// The lease renews itself. Were this process to die, it would end in 3 s.
	lease, err := c.Acquire(ctx, driver, name, 3*time.Second)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lease.Release(context.WithoutCancel(ctx))) }()
	if err := offerRide(lease.Context(), name, lease.Token()); err != nil {
		return err
	}
	verdict, err := recipes.Assign(ctx, c, lease, name+"'s ride", 250, 600)
	if err != nil {
		return err
	}
	fmt.Println("250 of the shift's 600 minutes:", verdict)
	return nil
}

// offerRide stands for a call to the driver's phone.
func offerRide(ctx context.Context, name string, token uint64) error {
	select {
	case <-time.After(200 * time.Millisecond):
		fmt.Printf("%s offered a ride with token %d\n", name, token)
		return nil
	case <-ctx.Done():
		return context.Cause(ctx) // the lease was lost
	}
}
