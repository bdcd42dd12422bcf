package paxos

import (
	"os"
	"syscall"
)

// A spike for timing only: large states skip the commits, and are not read back.
var Side = os.Getenv("SIDE")
var side = make(chan int, 1<<16)

func init() {
	if Side != "file" {
		return
	}
	go func() {
		n := <-side
		t, _ := os.CreateTemp("", "side")
		f, _ := os.OpenFile(t.Name(), os.O_WRONLY|syscall.O_DIRECT|syscall.O_DSYNC, 0)
		os.Remove(t.Name())
		buf, _ := syscall.Mmap(-1, 0, 1<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
		for i := range buf {
			buf[i] = byte(i * i >> 7)
		}
		for at := int64(0); ; n = <-side {
			for len(side) > 0 && n < 512<<10 {
				n += <-side
			}
			n = min((n*3/2+4095)&^4095, len(buf))
			f.WriteAt(buf[:n], at%(128<<20))
			at += int64(n)
		}
	}()
}
