//go:build linux

package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// kind is a kind of fault.
type kind struct {
	name    string
	victims victims
	traits  trait
	inject  func(*fault) error
}

// victims says how many nodes a fault hits.
type victims uint8

const (
	one victims = iota
	minority
	majority
	everyone
)

type trait uint16

const (
	// handles: it needs its victims' processes and files to itself.
	handles trait = 1 << iota
	// destroys: its victims may lose acknowledged data, so until the cluster is
	// healthy again it must keep to one minority.
	destroys
	// hides: its victim may lose acknowledged data with nothing to show it. A
	// cluster survives one such disk whatever else is down, so a storm has one.
	hides
	// vouches: the operator gives the word that no disk hides a loss.
	vouches
	// unseats: its victim's id never comes back. A cluster that has also lost the
	// trust of a majority may then wait for the operator, as designed.
	unseats
	// distrusts: its victims come back untrusted, with their data.
	distrusts
	// removes: it takes a node out of the cluster, which a storm does only once.
	removes
	// single: it happens at most once in a storm.
	single
	// long: it is never part of a storm.
	long
	needsFive
	needsDisks
	needsClocks
	needsFiveNodes
	// needsOneRelease: it uses what waits for the end of an upgrade.
	needsOneRelease
	// needsRightClocks: it waits until every id that has run is in the past.
	needsRightClocks
)

func (k *kind) has(t trait) bool { return k.traits&t != 0 }

var catalogue = []*kind{
	{"kill", one, handles, (*fault).kill},
	{"kill-minority", minority, handles, (*fault).kill},
	{"kill-all", everyone, handles | single, (*fault).kill},
	{"pause", one, handles, (*fault).pause},
	{"pause-minority", minority, handles, (*fault).pause},
	{"pause-all", everyone, handles | single, (*fault).pause},
	{"slow-cpu", one, handles, (*fault).slowCPU},
	{"rolling-restart", everyone, handles | long, (*fault).roll},
	{"reboot", one, handles | distrusts, (*fault).reboot},
	{"reboot-majority", majority, handles | distrusts | single, (*fault).reboot},
	{"reboot-all", everyone, handles | distrusts | single, (*fault).reboot},
	{"reboot-all-but-one", everyone, handles | distrusts | hides | long | needsFive, withFourOfFive((*fault).rebootAllButOne)},
	{"reboot-on-two-snapshots", everyone, handles | distrusts | long | needsFive, withFourOfFive((*fault).rebootOnTwoSnapshots)},
	{"reboot-on-two-hidden-snapshots", everyone, handles | distrusts | long | needsFive, (*fault).rebootOnTwoHiddenSnapshots},
	{"reboot-bare-majority", everyone, handles | distrusts | vouches | long, (*fault).rebootBareMajority},

	{"isolate", one, 0, (*fault).split},
	{"split", minority, 0, (*fault).split},
	{"shatter", everyone, single, (*fault).shatter},
	{"mute", one, 0, (*fault).mute},
	{"deafen", one, 0, (*fault).deafen},
	{"partial", one, 0, (*fault).partial},
	{"unaware-owner", one, handles | long, (*fault).unawareOwner},
	{"torn-transaction", one, handles | long, (*fault).tearTransaction},
	{"flap", one, 0, (*fault).flap},
	{"reset-links", one, 0, (*fault).resetLinks},
	{"slow-node", one, 0, (*fault).slowNode},
	{"lost-packets", one, 0, (*fault).losePackets},
	{"narrow-node", one, 0, (*fault).narrowNode},
	{"delay-20ms", everyone, 0, (*fault).delay},

	{"lost-datagrams", everyone, needsOneRelease, (*fault).loseDatagrams},
	{"shuffled-datagrams", everyone, needsOneRelease, (*fault).shuffleDatagrams},
	{"late-datagrams", everyone, needsOneRelease, (*fault).delayDatagrams},
	{"copied-datagrams", everyone, needsOneRelease, (*fault).copyDatagrams},
	{"copied-refusals", one, needsOneRelease, (*fault).copyRefusedDatagrams},
	{"copies-across-restart", one, handles | needsOneRelease, (*fault).copyAcrossRestart},
	{"block-udp", minority, needsOneRelease, (*fault).blockDatagrams},
	{"block-all-udp", everyone, needsOneRelease, (*fault).blockDatagrams},
	{"block-large-udp", everyone, needsOneRelease, (*fault).blockLargeDatagrams},
	{"new-ticket-keys", everyone, needsOneRelease, (*fault).newTicketKeys},

	{"kill-agent", everyone, needsOneRelease, (*fault).killAgent},
	{"pause-agent", everyone, needsOneRelease, (*fault).pauseAgent},
	{"stop-agent", everyone, needsOneRelease, (*fault).stopAgent},

	{"empty-disk", one, handles | destroys | unseats | single, (*fault).emptyDisk},
	{"old-disk", one, handles | destroys, (*fault).oldDisk},
	{"old-disk-in-place", one, handles | destroys | single, (*fault).oldDiskInPlace},
	{"old-snapshot", one, handles | destroys | hides, (*fault).oldSnapshot},
	{"truncate", one, handles | destroys | hides, (*fault).truncate},
	{"flip-bits", one, handles | destroys | hides, (*fault).flipBits},
	{"false-majority", one, handles | destroys | hides | single, (*fault).falseMajority},
	{"twin", one, handles | destroys | single, (*fault).twin},
	{"replace", one, removes, (*fault).replace},
	{"replace-lost", one, destroys | unseats | removes, (*fault).replaceLost},
	{"go-away", one, destroys | unseats | removes, (*fault).goAway},
	{"come-back", everyone, single, (*fault).comeBack},
	{"former-majority", majority, hides | long, (*fault).formerMajority},
	{"needless-commands", everyone, 0, (*fault).needlessCommands},
	{"resume", everyone, vouches, (*fault).resume},
	{"overload", everyone, long, (*fault).overload},

	{"power-cut", one, handles | distrusts | needsDisks, (*fault).powerCut},
	{"power-cut-majority", majority, handles | distrusts | single | needsDisks, (*fault).powerCut},
	{"power-cut-all", everyone, handles | distrusts | single | needsDisks, (*fault).powerCut},
	{"disk-error", one, handles | distrusts | needsDisks, (*fault).diskError},
	{"disk-hiccup", one, handles | needsDisks, (*fault).diskHiccup},
	{"disk-stall", one, handles | long | needsDisks, (*fault).diskStall},
	{"disk-full", one, handles | long | needsDisks, (*fault).diskFull},
	{"clock-jump", minority, needsClocks, (*fault).clockJump},

	{"full-memory", majority, handles | long | needsOneRelease, (*fault).fullMemory},
	{"full-prefix", everyone, handles | long | needsOneRelease, (*fault).fullPrefix},
	{"configure", everyone, handles | long | needsOneRelease | needsFiveNodes, (*fault).configure},
	{"restore", everyone, handles | long | needsOneRelease | needsRightClocks, (*fault).restore},
}

// NoFaults is the name that selects a run without faults.
const NoFaults = "none"

// FaultNames lists the kinds of fault.
func FaultNames() []string {
	var names []string
	for _, k := range catalogue {
		names = append(names, k.name)
	}
	return names
}

func (c *Config) allows(k *kind) error {
	switch {
	case k.has(needsFive) && c.Replicas != 5:
		return fmt.Errorf("the fault %s needs --replicas 5", k.name)
	case k.has(needsFiveNodes) && c.Nodes < 5:
		return fmt.Errorf("the fault %s needs five nodes", k.name)
	case k.has(needsOneRelease) && c.PreviousBinary != "":
		return fmt.Errorf("the fault %s does not go with --previous-binary", k.name)
	case k.has(needsRightClocks) && c.Load.WrongClocks:
		return fmt.Errorf("the fault %s does not go with --wrong-clocks", k.name)
	case k.has(needsDisks) && !c.OwnDisks:
		return fmt.Errorf("the fault %s needs --own-disks", k.name)
	case k.has(needsClocks) && !c.Load.WrongClocks:
		return fmt.Errorf("the fault %s needs --wrong-clocks", k.name)
	}
	return nil
}

func (c *Config) chooseFaults() ([]*kind, error) {
	if c.Faults == nil {
		return slices.DeleteFunc(slices.Clone(catalogue), func(k *kind) bool { return c.allows(k) != nil }), nil
	}
	if c.faultless() {
		if c.FaultCount > 0 {
			return nil, errors.New("a run without faults cannot reach a count of faults")
		}
		return nil, nil
	}
	var kinds []*kind
	for _, name := range c.Faults {
		i := slices.Index(FaultNames(), name)
		if i < 0 {
			return nil, fmt.Errorf("no fault is called %q; there are %s", name, strings.Join(FaultNames(), ", "))
		}
		if err := c.allows(catalogue[i]); err != nil {
			return nil, err
		}
		kinds = append(kinds, catalogue[i])
	}
	return kinds, nil
}
