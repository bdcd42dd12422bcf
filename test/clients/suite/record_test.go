package suite

import (
	"fmt"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// This file records what a client was told, which is all that its caller can know.

var kinds = map[string]history.Kind{"REG.GET": history.Get, "REG.ADD": history.Add, "REG.SET": history.Set}

// send records register commands. A pipeline counts as a connection, so its order is checked.
func (s *scene) send(commands ...[]string) []result {
	s.Helper()
	call := time.Since(s.began)
	results := s.next(s.start(request{Op: "send", Commands: commands}))
	if len(results) != len(commands) {
		s.Fatalf("%v got %+v", commands, results)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches++
	for i, command := range commands {
		op := history.Op{Call: call, Return: time.Since(s.began), Conn: s.batches, Seq: uint32(i)}
		op.Kind, op.Value = kinds[command[0]], number(command[len(command)-1])
		op.Answer = answerOf(op.Kind, results[i])
		if id := results[i].ID; id != "" {
			op.ID, op.Conn = uint64(len(s.unknowns)+1), 0
			s.unknowns[id] = op
		}
		s.ops = append(s.ops, op)
	}
	return results
}

func (s *scene) resolve(id string) []result {
	s.Helper()
	op := locked(s, func() history.Op { return s.unknowns[id] })
	op.Resolve, op.Call = true, time.Since(s.began)
	results := s.next(s.start(request{Op: "resolve", ID: id}))
	op.Return, op.Answer = time.Since(s.began), answerOf(op.Kind, results[0])
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ops = append(s.ops, op)
	return results
}

// settle resolves until the outcome is known.
func (s *scene) settle(id string) (results []result) {
	s.Helper()
	s.eventually("the write is settled", func() bool {
		results = s.resolve(id)
		return results[0].ID == ""
	})
	return results
}

// number is 0 for anything else, such as a null.
func number(value any) int64 {
	n, _ := strconv.ParseFloat(fmt.Sprint(value), 64)
	return int64(n)
}

func answerOf(kind history.Kind, r result) history.Answer {
	failures := map[string]history.Outcome{"unknown": history.Unknown, "refused": history.Refused, "not-run": history.NotApplied}
	if outcome, failed := failures[r.class()]; failed {
		return history.Answer{Outcome: outcome}
	}
	reply := r.Value.([]any)
	if kind == history.Get {
		return history.Answer{Version: uint64(number(reply[0])), Seen: number(reply[1])}
	}
	a := history.Answer{Applied: number(reply[0]) == 1, Version: uint64(number(reply[1]))}
	if kind == history.Add {
		a.Seen = number(reply[2])
	}
	return a
}

func (s *scene) checkHistory() {
	if len(s.ops) == 0 || s.Failed() {
		return
	}
	closing := history.Op{Command: history.Command{Kind: history.Get}, Call: time.Since(s.began)}
	value, err := s.direct.Get(s.Context(), s.key)
	must(s.T, err)
	closing.Return, closing.Answer = time.Since(s.began), history.Answer{Version: value.Version, Seen: number(string(value.Data))}
	_, err = history.Check(&history.Segment{Key: s.key, Ops: append(s.ops, closing)})
	must(s.T, err)
}
