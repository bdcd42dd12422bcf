// Command figures turns the output of `regrid bench --json` into a table or an
// SVG plot, on standard output.
//
//	figures table FILE...     median and worst of the runs of each system and workload
//	figures load FILE...      p99 against offered load, a line for each system
//	figures failover FILE     each second's waits, with what was done to the nodes
package main

import (
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// run is the part of a benchmark's result that the figures use.
type run struct {
	System  string
	Highest float64 `json:"highest_rate"`
	Limit   float64 `json:"search_limit_ms"`
	Steps   []step
	// name is that of its file, up to the first dot.
	name string
}

type step struct {
	Offered, Rate float64
	ServerCPU     float64 `json:"server_cpu_us_per_op"`
	All           waits
	Series        []waits
	Events        []event
}

type waits struct {
	P50 millis `json:"p50_ms"`
	P99 millis `json:"p99_ms"`
	Max millis `json:"max_ms"`
}

type event struct {
	At         float64 `json:"at_s"`
	Node, What string
}

// millis is a number, or "inf".
type millis float64

func (m *millis) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseFloat(strings.Trim(string(text), `"`), 64)
	*m = millis(value)
	return err
}

var figures = map[string]func(io.Writer, []run) error{"table": writeTable, "load": plotLoad, "failover": plotFailover}

func main() {
	log.SetFlags(0)
	if len(os.Args) < 3 || figures[os.Args[1]] == nil {
		log.Fatal("usage: figures table|load|failover FILE...")
	}
	runs := make([]run, len(os.Args)-2)
	for i, file := range os.Args[2:] {
		if err := runs[i].read(file); err != nil {
			log.Fatalf("%s: %v", file, err)
		}
	}
	if err := figures[os.Args[1]](os.Stdout, runs); err != nil {
		log.Fatal(err)
	}
}

func (r *run) read(file string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, r); err != nil {
		return err
	}
	if len(r.Steps) == 0 {
		return errors.New("the run measured nothing")
	}
	r.name, _, _ = strings.Cut(filepath.Base(file), ".")
	return nil
}
