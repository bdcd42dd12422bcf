package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/engine"
)

type resumeCmd struct {
	remote.Flags
	AcceptDataLoss bool    `env:"-" xor:"word" help:"Also go on with disks that are in doubt, which may lack saved writes."`
	Torn           string  `env:"-" enum:"list,keep" default:"list" help:"With --accept-data-loss, what to do if a slot also needs a copy that was being caught up, and so may lack keys of any age or hold half a transaction: list it and leave it down, or keep that copy."`
	Automatic      *string `env:"-" xor:"word" enum:"off,strict,four-of-five,on" placeholder:"off|strict|four-of-five|on" help:"Only change who serves unasked after reboots: only all members (off or strict, the default), four of five, or a bare majority (on). The last two can lose writes if volumes are reverted."`
}

var automatics = map[string]engine.Automatic{
	"off": engine.Strict, "strict": engine.Strict, "four-of-five": engine.FourOfFive, "on": engine.BareMajority,
}

func (c *resumeCmd) Run(ctx context.Context) error {
	if c.Torn == "keep" && !c.AcceptDataLoss {
		return errors.New("--torn keep goes only with --accept-data-loss")
	}
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if c.Automatic == nil {
		return failIfStuck(client.Resume(ctx, cluster.Resumption{AcceptDataLoss: c.AcceptDataLoss, KeepTorn: c.Torn == "keep"}, c.print))
	}
	if err := client.SetAutomatic(ctx, automatics[*c.Automatic]); err != nil {
		return err
	}
	fmt.Printf("automatic resuming is %s\n", *c.Automatic)
	return nil
}

// maxCases keeps the account of a large cluster's outage readable.
const maxCases = 20

func (c *resumeCmd) print(r cluster.Recovery) {
	cases := slices.DeleteFunc(r.Cases, func(k rescue.Case) bool { return k.Remedy > rescue.ResumeDamaged })
	if r.Resumed.IsZero() && r.Salvaged.IsZero() && r.Torn.IsZero() && len(cases) == 0 {
		fmt.Println("no slot has a majority that waits to resume")
	}
	if !r.Resumed.IsZero() {
		fmt.Printf("%d slots resume with the members that are back\n", r.Resumed.Len())
	}
	if !r.Salvaged.IsZero() {
		fmt.Printf("%d slots resume from copied disks, and lack any write made after the copies: %s\n", r.Salvaged.Len(), r.Salvaged)
		fmt.Println("never start the originals again: empty their directories")
	}
	slices.SortStableFunc(cases, func(a, b rescue.Case) int {
		return cmp.Or(cmp.Compare(b.Remedy, a.Remedy), cmp.Compare(a.Spare, b.Spare))
	})
	for _, k := range cases[:min(len(cases), maxCases)] {
		fmt.Printf("%d slots %s%s%s%s\n", k.Slots.Len(), c.verdict(k), listed("missing", k.Silent, r), listed("in doubt", k.InDoubt, r), listed("not counted", k.Unfit, r))
	}
	if len(cases) > maxCases {
		fmt.Printf("%d more groups of slots are no worse off\n", len(cases)-maxCases)
	}
	if c.AcceptDataLoss {
		atRisk := r.InDoubt()
		if atRisk.AddAll(r.Salvaged); !atRisk.IsZero() {
			fmt.Printf("a backup may have writes that these slots lack, but also brings back deleted keys: regrid import --slots %s\n", atRisk)
		}
	}
	printTorn(r, "run resume again with --torn keep, to serve what is left, or see regrid recover --torn drop")
	if r.Unconfirmed > 0 {
		fmt.Printf("%d nodes did not confirm: run resume again\n", r.Unconfirmed)
	}
}

// verdict says what is assumed of some slots.
func (c *resumeCmd) verdict(k rescue.Case) string {
	switch {
	case k.Remedy == rescue.ResumeCopies:
		return "assume that the copies are the latest"
	case k.Remedy == rescue.Resume && k.Spare == 0:
		return "assume that none of the members that are back is on an earlier copy of its disk"
	case k.Remedy == rescue.Resume:
		return fmt.Sprintf("assume that at most %d of the members that are back is on an earlier copy of its disk", k.Spare)
	case k.Bypassed && c.AcceptDataLoss:
		return "assume that no volume is put back until the missing members have returned"
	case k.Bypassed:
		return "do not resume without --accept-data-loss, since two of the members that are back had long been away"
	case c.AcceptDataLoss:
		return "go on with a disk in doubt, and may lack saved writes"
	}
	return "do not resume without --accept-data-loss, since they need a disk in doubt"
}

func listed(label string, ids []engine.NodeID, r cluster.Recovery) string {
	var names []string
	for _, id := range ids {
		name := cmp.Or(r.Nodes[id].Name, clustermap.FormatID(id))
		if doubt := r.Nodes[id].Doubt; doubt != "" {
			name += " (" + doubt + ")"
		}
		names = append(names, name)
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return "\n  " + label + ": " + strings.Join(names, ", ")
}
