//go:build linux

package bench

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/work"
)

// This file makes one report of the parts of a load that several machines have sent.
// Percentiles do not add up, so each part records its tallies.

// record is the file of --record.
type record struct {
	StartAt int64
	// Result has one step.
	Result  *Result
	Seconds []*drive.Second
}

func (r *record) write(file *os.File) error {
	packed := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

func readRecord(path string) (r record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return r, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil || gob.NewDecoder(packed).Decode(&r) != nil || r.Result == nil || len(r.Result.Steps) != 1 {
		return r, fmt.Errorf("%s is not the record of a finished part", path)
	}
	return r, nil
}

// load describes what all parts of a load have in common.
func (r *record) load() string {
	w, step := r.Result.Workload, r.Result.Steps[0]
	w.Seed, w.Part.Number = 0, 0
	return fmt.Sprint(w, r.StartAt, step.Warmup, step.title())
}

// Merge returns the result of a whole load, given the records of all its parts.
func Merge(paths []string) (*Result, error) {
	records := make([]record, len(paths))
	for _, path := range paths {
		r, err := readRecord(path)
		if err != nil {
			return nil, err
		}
		part := r.Result.Workload.Part
		if part.Of != len(paths) || records[part.Number-1].Result != nil {
			return nil, fmt.Errorf("%s is part %d of %d: name each part once", path, part.Number, part.Of)
		}
		records[part.Number-1] = r
	}
	whole := records[0]
	for i, r := range records[1:] {
		if r.load() != whole.load() {
			return nil, fmt.Errorf("parts 1 and %d differ in their workload, rate, start or length", i+2)
		}
		whole.add(r)
	}
	whole.Result.Parts, whole.Result.Workload.Part = len(paths), work.Part{}
	plan, err := work.NewPlan(whole.Result.Workload)
	if err != nil {
		return nil, err
	}
	step := whole.Result.Steps[0]
	sums := newStepSums(step, plan.Classes)
	for _, s := range whole.Seconds {
		sums.add(s)
	}
	sums.finish()
	step.GeneratorCPU = round(step.GeneratorCores * 1e6 / max(step.Rate, 1))
	return whole.Result, nil
}

// add takes in another part. What the first has seen of its machine stands for all.
func (r *record) add(other record) {
	sum, part := r.Result, other.Result
	sum.Simulated += part.Simulated
	sum.Conns += part.Conns
	sum.Workers += part.Workers
	sum.Clients += part.Clients
	sum.Checked += part.Checked
	sum.Wrong += part.Wrong
	sum.ReadBack += part.ReadBack
	sum.Unread += part.Unread
	sum.UnreadAfter = cmp.Or(sum.UnreadAfter, part.UnreadAfter)
	sum.Examples = append(sum.Examples, part.Examples...)
	sum.Steps[0].GeneratorCores += part.Steps[0].GeneratorCores
	for i, s := range other.Seconds {
		if i < len(r.Seconds) {
			r.Seconds[i].Merge(s)
		} else {
			r.Seconds = append(r.Seconds, s)
		}
	}
}
