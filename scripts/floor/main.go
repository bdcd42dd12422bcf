//go:build linux

// Floor measures the least that a write can take between some machines: two bare round trips and a sync.
// Run it beside a load, so that it meets the same network.
//
//	floor serve --listen :7000 --next b:7000 --dir /data    on each server, in a ring
//	floor measure --for 30s a:7000 b:7000 c:7000            on a generator
package main

import (
	"encoding/json"
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// A probe is one byte, which says how far it goes, and comes back unchanged.
type probe byte

const (
	oneTrip probe = iota
	twoTrips
	// A write goes on to the next server as a syncedTrip.
	write
	syncedTrip
)

var names = [...]string{oneTrip: "trip", twoTrips: "two trips", write: "write"}

const (
	timeout   = 2 * time.Second
	blockSize = 4096
)

func main() {
	var cli struct {
		Serve   serve   `cmd:"" help:"Answer probes."`
		Measure measure `cmd:"" help:"Print a line of JSON for each probe that is answered."`
	}
	ctx := kong.Parse(&cli)
	ctx.FatalIfErrorf(ctx.Run())
}

// peer is a connection that is opened again after an error.
type peer struct {
	addr string
	conn net.Conn
}

func (p *peer) ask(what probe) (took time.Duration, err error) {
	if p.conn == nil {
		if p.conn, err = net.DialTimeout("tcp", p.addr, timeout); err != nil {
			return 0, err
		}
	}
	message, began := []byte{byte(what)}, time.Now()
	err = p.conn.SetDeadline(began.Add(timeout))
	_, writeErr := p.conn.Write(message)
	_, readErr := io.ReadFull(p.conn, message)
	if err = errors.Join(err, writeErr, readErr); err != nil {
		p.close()
	}
	return time.Since(began), err
}

func (p *peer) close() {
	if p.conn != nil {
		_ = p.conn.Close()
		p.conn = nil
	}
}

type serve struct {
	Listen string `required:"" help:"Where probes arrive."`
	Next   string `required:"" help:"Another server, for the second round trip."`
	Dir    string `required:"" type:"existingdir" help:"A directory on the disk to sync."`
}

func (s *serve) Run() error {
	file, err := os.CreateTemp(s.Dir, "floor")
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.Listen)
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		return err
	}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			if err := s.answer(conn, file); !errors.Is(err, io.EOF) {
				log.Print(err)
			}
		}()
	}
}

func (s *serve) answer(conn net.Conn, file *os.File) (err error) {
	next := peer{addr: s.Next}
	defer next.close()
	defer conn.Close()
	for message, block := make([]byte, 1), make([]byte, blockSize); err == nil; _, err = conn.Write(message) {
		if _, err = io.ReadFull(conn, message); err != nil {
			return err
		}
		switch probe(message[0]) {
		case oneTrip:
		case twoTrips:
			_, err = next.ask(oneTrip)
		case write:
			_, err = next.ask(syncedTrip)
		case syncedTrip:
			_, err = file.WriteAt(block, 0)
			err = errors.Join(err, syscall.Fdatasync(int(file.Fd())))
		}
		if err != nil {
			return err
		}
	}
	return err
}

type measure struct {
	For   time.Duration `default:"10s" help:"How long to measure."`
	Pause time.Duration `default:"20ms" help:"Mean pause between two probes of a server."`
	Addrs []string      `arg:"" help:"The servers."`
}

type sample struct {
	Probe  string  `json:"probe"`
	Addr   string  `json:"addr"`
	Unix   int64   `json:"unix"`
	Millis float64 `json:"ms"`
}

func (m *measure) Run() error {
	samples, end := make(chan sample), time.Now().Add(m.For)
	var probing sync.WaitGroup
	for _, addr := range m.Addrs {
		probing.Go(func() {
			server := peer{addr: addr}
			for turn := 0; time.Now().Before(end); turn++ {
				what := probe(turn % len(names))
				if took, err := server.ask(what); err == nil {
					samples <- sample{names[what], addr, time.Now().Unix(), float64(took.Microseconds()) / 1000}
				}
				time.Sleep(rand.N(2*m.Pause.Abs() + 1))
			}
		})
	}
	go func() {
		probing.Wait()
		close(samples)
	}()
	out, err := json.NewEncoder(os.Stdout), errors.New("no probe was answered")
	for s := range samples {
		if err = out.Encode(s); err != nil {
			break
		}
	}
	return err
}
