// Quota books rides against a driver's shift of at most ten hours.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/regrid/regrid/client"
)

const (
	driver       = "example:shift:driver-17"
	shiftMinutes = 600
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

	if _, err := c.Delete(ctx, driver); err != nil { // left by an earlier run
		return err
	}
	// The count starts again when the shift ends, whenever its first ride was.
	shift := c.QuotaUntil(driver, shiftMinutes, time.Now().Add(12*time.Hour))
	for i, minutes := range []int64{240, 300, 90, 45} {
		usage, err := shift.Book(ctx, fmt.Sprint("ride-", i+1), minutes)
		if err != nil {
			return err
		}
		verdict := "refused"
		if usage.Applied {
			verdict = "booked"
		}
		fmt.Printf("%s %d minutes, %d left\n", verdict, minutes, usage.Left)
	}
	usage, err := shift.GiveBack(ctx, "ride-4", 45)
	if err == nil {
		fmt.Printf("a ride was cancelled, %d left\n", usage.Left)
	}
	return err
}
