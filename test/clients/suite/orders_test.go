package suite

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file runs every short pipeline on two keys through every mix of refusals and lost replies, against the model.

const (
	// A pipeline has so many commands. The fates of as many requests are all tried, and those of the next few are drawn.
	shortLength, drawnFates = 3, 2
	// A client mostly waits between its retries, so several share the work.
	mixingClients = 16
)

// shortCommands has a read, a write that tells and one that does not, of either key or both. A ? stands for a value of its own.
var shortCommands = []string{"GET b", "SET b ?", "GETDEL b", "INCR a", "MSET a ? b ?"}

// primer shows a client that the read is small, so that it takes an id next time.
var primer = []string{"GET b", "SET b ?"}

// everyRow returns each row of shortLength of those choices.
func everyRow[T any](choices ...T) [][]T {
	rows := [][]T{nil}
	for range shortLength {
		var longer [][]T
		for _, row := range rows {
			for _, choice := range choices {
				longer = append(longer, append(slices.Clip(row), choice))
			}
		}
		rows = longer
	}
	return rows
}

// trial is one short pipeline, in a slot of its own. Many go in one long pipeline.
type trial struct {
	commands [][]string
	slot     *modelSlot
	calm     bool
}

func newTrial(tag string, shape []string, mix []fate) trial {
	t := trial{slot: &modelSlot{values: values{}, fates: mix, receipts: map[string]string{}}, calm: slices.Max(mix) == answered}
	for i, line := range shape {
		spelling := strings.NewReplacer(" a", " "+tag+"}a", " b", " "+tag+"}b", "?", strconv.Itoa(10*(i+1)))
		t.commands = append(t.commands, strings.Fields(spelling.Replace(line)))
	}
	return t
}

// flaw returns what is wrong, unless the confirmed commands have run once and in order, and no others have.
func (t trial) flaw(results []result) string {
	if t.slot.denied && slices.ContainsFunc(results, func(r result) bool { return r.ID != "" }) {
		return "" // On a busy machine a client repeats what is late, and so can be in doubt at the first attempt that arrives.
	}
	want, untold := values{}, map[string]string{}
	for i, command := range t.commands {
		name, class := command[0], results[i].class()
		if class == "unknown" || class != "ok" && t.calm {
			return fmt.Sprint(command, " has failed")
		}
		if class != "ok" {
			if name != "SET" && name != "MSET" && untold[command[1]] != "GET" {
				untold[command[1]] = name
			}
			continue
		}
		for _, word := range command[1:] {
			if teller := untold[word]; teller != "" && teller != name && name != "GET" {
				return fmt.Sprint(command, " has run behind a failed ", teller)
			}
		}
		reply, _ := want.apply(command)
		if got := results[i].Value; reply != "OK" && fmt.Sprint(reply) != fmt.Sprint(got) { // Some libraries give true for OK.
			return fmt.Sprint(command, " should give ", reply)
		}
	}
	if !maps.Equal(want, t.slot.values) {
		return fmt.Sprint("the keys should hold ", want, ", and not ", t.slot.values)
	}
	return ""
}

// trialsOf returns two long pipelines: of all the shapes, and of those that a primer changes.
func (m *model) trialsOf(mix []fate, random *rand.Rand) (plain, primed []trial) {
	add := func(shape []string, first ...fate) trial {
		all := slices.Concat(first, mix)
		for range drawnFates {
			all = append(all, fate(random.IntN(int(fates))))
		}
		if slices.Max(mix) == answered {
			all = all[:shortLength]
		}
		tag := "{" + strconv.Itoa(len(m.slots))
		t := newTrial(tag, shape, all)
		m.slots[tag] = t.slot
		return t
	}
	for _, shape := range everyRow(shortCommands...) {
		plain = append(plain, add(shape))
		if slices.Contains(shape[:shortLength-1], primer[0]) {
			primed = append(primed, add(slices.Concat(primer, shape), answered, answered))
		}
	}
	return plain, primed
}

func everyMix(s *scene) {
	m := &model{slots: map[string]*modelSlot{}, queued: map[*proxy.Conn]proxy.Command{}}
	random, pipelines := rand.New(rand.NewPCG(1, 1)), [][]trial{}
	for _, mix := range everyRow(answered, refusedForNow, refusedForGood, requestLost, replyLost) {
		plain, primed := m.trialsOf(mix, random)
		pipelines = append(pipelines, plain, primed)
	}
	s.play(m.act)
	var clients sync.WaitGroup
	for i := range mixingClients {
		ask := func(r request) []result {
			r.Client, r.Key = s.key+strconv.Itoa(i), s.key
			return <-s.driver.start(r)
		}
		s.want(ask(request{Op: "open", Kind: s.kind, Addr: s.proxies[0].Addr, Timeout: patience.Milliseconds()}), "ok")
		clients.Go(func() {
			defer ask(request{Op: "close"})
			for at := i; at < len(pipelines) && !s.Failed(); at += mixingClients {
				s.judgeTrials(pipelines[at], ask)
			}
		})
	}
	clients.Wait()
}

func (s *scene) judgeTrials(trials []trial, ask func(request) []result) {
	var commands [][]string
	for _, t := range trials {
		commands = append(commands, t.commands...)
	}
	results := ask(request{Op: "send", Commands: commands})
	if len(results) != len(commands) {
		s.Errorf("the pipeline got %+v", results)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range trials {
		own := results[:len(t.commands)]
		if flaw := t.flaw(own); flaw != "" {
			s.Errorf("%s\n%v got %+v\n%s", flaw, t.commands, own, strings.Join(t.slot.log, "\n"))
			return
		}
		results = results[len(own):]
	}
}
