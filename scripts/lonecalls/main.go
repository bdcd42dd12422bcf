// Command lonecalls times the Go client's lone calls by datagrams and by TCP in turn, against a running cluster without
// credentials. Each caller adds to a counter and reads it in turn, and checks both. See journal/datagram-client.md.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/client"
)

var (
	addr    = flag.String("addr", "127.0.0.1:7400", "a node")
	callers = flag.Int("callers", 1, "goroutines, each with a key of its own")
	tag     = flag.String("tag", "", "a hash tag such as {a}, which puts all keys on one owner")
	reads   = flag.Bool("reads", false, "only read")
	span    = flag.Duration("for", 2*time.Second, "the length of each run")
	by      = flag.String("by", "datagrams,TCP", "the transports")
	runs    = flag.Int("runs", 3, "the runs of each transport")
)

func main() {
	flag.Parse()
	for range *runs {
		for transport := range strings.SplitSeq(*by, ",") {
			run(transport, client.Config{Addrs: []string{*addr}, NoDatagrams: transport == "TCP"})
		}
	}
}

func run(name string, config client.Config) {
	c, err := client.Dial(context.Background(), config)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	var (
		group         sync.WaitGroup
		before, after runtime.MemStats
	)
	each := make([][]time.Duration, *callers)
	runtime.ReadMemStats(&before)
	for i := range each {
		group.Go(func() { each[i] = call(c, *tag+rand.Text()) })
	}
	group.Wait()
	runtime.ReadMemStats(&after)
	waits := slices.Concat(each...)
	slices.Sort(waits)
	fmt.Printf("%-9s %4d callers %7.0f calls/s  p50 %7s  p99 %7s  longest %8s  %.2f allocations\n", name, *callers,
		float64(len(waits))/span.Seconds(), waits[len(waits)/2].Round(time.Microsecond), waits[len(waits)*99/100].Round(time.Microsecond),
		waits[len(waits)-1].Round(100*time.Microsecond), float64(after.Mallocs-before.Mallocs)/float64(len(waits)))
}

func call(c *client.Client, key string) (waits []time.Duration) {
	ctx, added := context.Background(), int64(0)
	for began := time.Now(); time.Since(began) < *span; {
		var number int64
		var err error
		sent := time.Now()
		if len(waits) == 0 || len(waits)%2 == 0 && !*reads {
			var count client.Count
			count, err = c.Add(ctx, key, 1)
			number, added = count.Number, added+1
		} else {
			number, err = c.Number(ctx, key)
		}
		if err != nil || number != added {
			log.Fatal("expected "+strconv.FormatInt(added, 10)+", and got ", number, err)
		}
		waits = append(waits, time.Since(sent))
	}
	return waits
}
