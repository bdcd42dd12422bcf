//go:build linux

// Command cores shows what a CPU of this machine is worth while others are busy. A virtual machine does not say
// which of its CPUs share a core or a cache, and the cost of an operation on twenty of them depends on that.
//
//	go run ./scripts/cores 1 5 20 31
//
// For each count it keeps so many CPUs busy, and prints nanoseconds: the median and the worst over those CPUs.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const spell = 150 * time.Millisecond

// line is a cache line, which names the next one of a tour.
type line [8]uint64

// A probe repeats something so many times, and returns a number that the compiler cannot do without.
type probe func(times int) uint64

// chain waits for each result, and so shows the clock's speed.
func chain(times int) (x uint64) {
	for i := range uint64(times) {
		x = (x*x+i)*x + 1
	}
	return x
}

// wide fills a core's arithmetic units, and so is slowed by another thread on that core.
func wide(times int) uint64 {
	var a, b, c, d, e, f uint64
	for i := range uint64(times) {
		a, b, c, d, e, f = (a+i)^1, (b^i)+2, (c+i)^3, (d^i)+4, (e+i)^5, (f^i)+6
		a, b, c, d, e, f = (a+i)^7, (b^i)+8, (c+i)^9, (d^i)+10, (e+i)^11, (f^i)+12
	}
	return a + b + c + d + e + f
}

// tour returns a probe that misses the caches that are smaller than so many bytes.
func tour(bytes int) probe {
	lines := make([]line, bytes/64)
	order := rand.Perm(len(lines))
	for i, at := range order {
		lines[at][0] = uint64(order[(i+1)%len(order)])
	}
	var at uint64
	return func(times int) uint64 {
		for range times {
			at = lines[at][0]
		}
		return at
	}
}

// volley returns one of two probes that pass a cache line back and forth. It gives up on a partner that has stopped.
func volley(word *atomic.Uint64, side uint64) probe {
	const patience = 10_000
	return func(times int) uint64 {
		for range times / 2 {
			for tries := 0; word.Load()%2 != side && tries < patience; {
				tries++
			}
			word.Add(1)
		}
		return 0
	}
}

// measure runs probe i on cpus[i], all at once, and returns the nanoseconds of a repeat in rising order.
func measure(cpus []int, newProbe func(i int) probe) []float64 {
	const batch = 1000
	nanos := make([]float64, len(cpus))
	var ready, done sync.WaitGroup
	ready.Add(len(cpus))
	for i, cpu := range cpus {
		done.Go(func() {
			runtime.LockOSThread()
			var one unix.CPUSet
			one.Set(cpu)
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				log.Fatal(err)
			}
			run, repeats := newProbe(i), 0
			ready.Done()
			ready.Wait()
			began := time.Now()
			for ; time.Since(began) < spell; repeats += batch {
				run(batch)
			}
			nanos[i] = float64(time.Since(began)) / float64(repeats)
		})
	}
	done.Wait()
	slices.Sort(nanos)
	return nanos
}

func main() {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		log.Fatal(err)
	}
	var cpus []int
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	for _, arg := range os.Args[1:] {
		count, err := strconv.Atoi(arg)
		if err != nil || count < 1 || count > len(cpus) {
			log.Fatalf("%q is not a count of CPUs from 1 to %d", arg, len(cpus))
		}
		show := func(name string, cpus []int, newProbe func(int) probe) {
			if nanos := measure(cpus, newProbe); len(nanos) > 0 {
				fmt.Printf(" %s=%.3g,%.3g", name, nanos[len(nanos)/2], nanos[len(nanos)-1])
			}
		}
		fmt.Printf("%2d busy:", count)
		show("chain", cpus[:count], func(int) probe { return chain })
		show("wide", cpus[:count], func(int) probe { return wide })
		show("4MB", cpus[:count], func(int) probe { return tour(4 << 20) })
		show("128MB", cpus[:count], func(int) probe { return tour(128 << 20) })
		words := make([][32]atomic.Uint64, count)
		show("handover", cpus[:count&^1], func(i int) probe { return volley(&words[i/2][0], uint64(i%2)) })
		fmt.Println()
	}
}
