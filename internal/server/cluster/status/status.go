package status

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/generation"
	"github.com/regrid/regrid/internal/server/release"
)

// Status is the state of a cluster, as `regrid status --json` prints it.
type Status struct {
	// Healthy is set only if every slot has an owner, all its members are trusted
	// and caught up, and no move is pending.
	Healthy bool `json:"healthy"`
	// Cluster is empty if the node that was asked has none yet.
	Cluster     string `json:"cluster"`
	MapRevision uint64 `json:"mapRevision"`
	// Protocol is the version that the cluster runs at.
	Protocol int `json:"protocol,omitempty"`
	// NewestProtocol is the newest that the node which gave this status could run at.
	NewestProtocol int `json:"newestProtocol,omitempty"`
	Replicas       int `json:"replicas"`
	// FromStalledDisk says that the node which gave this status can store nothing just now.
	FromStalledDisk bool `json:"fromStalledDisk,omitempty"`
	// GrowingFrom is the number of replicas whose guarantees apply, until a rise to Replicas has ended.
	GrowingFrom int `json:"growingFrom,omitempty"`
	// Copies is below Replicas if there are too few nodes.
	Copies        int       `json:"copies"`
	AutoResume    bool      `json:"autoResume"`
	Strict        bool      `json:"strict"`
	PreferredZone string    `json:"preferredZone,omitempty"`
	RetryWindow   string    `json:"retryWindow"`
	Slots         Slots     `json:"slots"`
	Nodes         []Node    `json:"nodes"`
	Problems      []Problem `json:"problems"`
	// Notes deserve attention, but do not make the cluster unhealthy.
	Notes   []Problem `json:"notes"`
	HotKeys []HotKey  `json:"hotKeys"`
	Users   []User    `json:"users,omitempty"`
	// Peaks are the hottest keys of the last hour.
	Peaks    []Peak   `json:"hotKeysLastHour,omitempty"`
	Prefixes []Prefix `json:"prefixes,omitempty"`
	// Channels has the prefixes of their names.
	Channels []string `json:"channels,omitempty"`
}

// Slots counts slots. One may be both degraded and moving.
type Slots struct {
	Total   int `json:"total"`
	Serving int `json:"serving"`
	// Stalled slots serve reads, but most of their members' disks are too slow for writes.
	Stalled int `json:"stalled,omitempty"`
	// Degraded slots serve, with a member that is down, untrusted or behind.
	Degraded int `json:"degraded"`
	// AbsenceNoted counts those of them that have noted members as away, so as to outlast a reboot.
	AbsenceNoted int `json:"absenceNoted,omitempty"`
	// Moving slots do not have the members that the map wants yet.
	Moving int `json:"moving"`
	// Held slots are to move, but no room has been set aside for them yet. For NoRoom of them there is none.
	Held   int `json:"held,omitempty"`
	NoRoom int `json:"noRoom,omitempty"`
	// HandingOver slots are about to go back to their preferred owner.
	HandingOver int         `json:"handingOver"`
	Ownerless   slotset.Set `json:"ownerless"`
	// Unreported slots count as neither serving nor ownerless: their owner may be a slow node.
	Unreported int `json:"unreported,omitempty"`
}

// The states of a Node.
const (
	Up      = "up"
	Down    = "down"
	Slow    = "slow"
	Joining = "joining"
	Lost    = "lost"
	// The map's states for a node that is not active appear as they are.
)

// Node is one node's line.
type Node struct {
	ID       string `json:"id"`
	Name     string `json:"name"`
	Addr     string `json:"addr"`
	PeerAddr string `json:"peerAddr"`
	// ClusterAddr is that of the cluster port, if the node has one.
	ClusterAddr string `json:"clusterAddr,omitempty"`
	Host        string `json:"host"`
	Zone        string `json:"zone"`
	State       string `json:"state"`
	Answers     bool   `json:"answers"`
	Owns        int    `json:"owns"`
	// Holds counts the slots that it says it has, or if it does not answer, that it should have.
	Holds int `json:"holds"`
	// Stuck counts those that cannot leave it for want of room elsewhere.
	Stuck int `json:"stuck,omitempty"`
	// The fields from Protocol to ClocksSplit are its own word.
	Protocol       int               `json:"protocol,omitempty"`
	NewestProtocol int               `json:"newestProtocol,omitempty"`
	Finishing      bool              `json:"finishing,omitempty"`
	Version        string            `json:"version,omitempty"`
	Disk           Disk              `json:"disk,omitzero"`
	Memory         Memory            `json:"memory,omitzero"`
	Credentials    Credentials       `json:"credentials,omitzero"`
	Datagrams      Datagrams         `json:"datagrams,omitzero"`
	Generation     generation.Source `json:"generation,omitzero"`
	Shards         int               `json:"shards,omitempty"`
	Benched        bool              `json:"benched,omitempty"`
	SkewSeconds    float64           `json:"skewSeconds,omitempty"`
	ClocksSplit    bool              `json:"clocksSplit,omitempty"`
	// DistanceMillis is the round trip to its majority, as the map has it. Far says
	// that nearer members are therefore given its slots.
	DistanceMillis int  `json:"distanceMillis,omitempty"`
	Far            bool `json:"far,omitempty"`
	// Member is what the owners of its slots say of it.
	Member

	id engine.NodeID
	// holdsUpSlots is set if it is one of a majority of slow disks, in a slot that suffers from them.
	holdsUpSlots bool
}

// Problem is something wrong, and what to do about it.
type Problem struct {
	What   string `json:"what"`
	Action string `json:"action"`
}

// Unfounded is the status of a node that has no cluster.
func Unfounded(self clustermap.Node) *Status {
	line := newNode(self)
	line.State, line.Answers = Joining, true
	return &Status{
		Slots: Slots{Total: engine.Slots, Ownerless: slotset.Set{}.Complement()},
		Nodes: []Node{line},
		Problems: []Problem{{
			self.Name + " is not part of a cluster yet.",
			"If it was part of one, check that its volume is mounted. To join one, its --join must name the peer address of a running node that is part of it. For a new, empty cluster: regrid init --addr ADDR,ADDR,...",
		}},
		Notes:   []Problem{},
		HotKeys: []HotKey{},
	}
}

func newNode(n clustermap.Node) Node {
	return Node{id: n.ID, ID: clustermap.FormatID(n.ID), Name: n.Name, Addr: n.ClientAddr, PeerAddr: n.PeerAddr, ClusterAddr: n.ClusterAddr, Host: n.Host, Zone: n.Zone}
}

// Status sums the survey up.
func (s Survey) Status() *Status {
	st := &Status{
		Cluster:        clustermap.FormatID(s.Map.Cluster),
		MapRevision:    s.Map.Number,
		Protocol:       int(s.Map.Version()),
		NewestProtocol: int(release.Current),
		Replicas:       s.Map.Replicas,
		GrowingFrom:    s.Map.Growth.From,
		Copies:         Copies(s.Map),
		AutoResume:     s.Map.AutoResume,
		Strict:         s.Map.Automatic() == engine.Strict,
		PreferredZone:  s.Map.PreferredZone,
		RetryWindow:    s.Map.RetryWindow.String(),
		Slots:          s.slots(),
		Nodes:          s.nodes(),
		Users:          s.users(),
		Prefixes:       s.prefixes(),
		Channels:       s.Map.Channels,
		HotKeys:        []HotKey{},
	}
	for _, r := range s.Reports {
		st.HotKeys, st.Peaks = append(st.HotKeys, r.HotKeys...), append(st.Peaks, r.Peaks...)
	}
	st.HotKeys, st.Peaks = hottest(st.HotKeys), highest(st.Peaks)
	st.Problems, st.Notes = s.problems(st), append(s.notes(st), st.upgradeNotes()...)
	st.Notes = append(st.Notes, s.portNotes(st)...)
	st.Notes = append(st.Notes, datagramNotes(st)...)
	st.Notes = append(st.Notes, s.prefixNotes(st)...)
	st.Healthy = len(st.Problems) == 0
	return st
}

// SeenBy returns a copy without the hot keys and prefixes that a user may not read. Only one who may read every key sees other users.
func (s *Status) SeenBy(user *acl.User) *Status {
	seen := *s
	seen.HotKeys = slices.DeleteFunc(slices.Clone(s.HotKeys), func(h HotKey) bool { return !user.MayUse([]byte(h.Key), acl.Read) })
	seen.Peaks = slices.DeleteFunc(slices.Clone(s.Peaks), func(p Peak) bool { return !user.MayUse([]byte(p.Key), acl.Read) })
	seen.Prefixes = slices.DeleteFunc(slices.Clone(s.Prefixes), func(p Prefix) bool { return !user.MayMeasure(p.Text) })
	seen.Channels = slices.DeleteFunc(slices.Clone(s.Channels), func(p string) bool { return !user.MayMeasure(p) })
	seen.Users = slices.DeleteFunc(slices.Clone(s.Users), func(u User) bool { return u.Name != user.Name() && !user.MayReadAll() })
	return &seen
}

// Copies is how many members the map gives each slot.
func Copies(m *clustermap.Map) int { return min(m.Replicas, len(m.Layout.Ring)) }

func (s Survey) slots() Slots {
	serving, moving, unreported := s.serving(), s.moving(), s.unreported()
	degraded := s.union(func(r *Report) slotset.Set { return r.Degraded })
	standIn := s.union(func(r *Report) slotset.Set { return r.StandIn })
	stranded := moving.Without(s.heldAtLost().Complement())
	moving = moving.Without(stranded)
	degraded.AddAll(stranded)
	return Slots{
		Total:        engine.Slots,
		Serving:      serving.Len(),
		Stalled:      s.stalled().Len(),
		Degraded:     degraded.Len(),
		AbsenceNoted: s.union(func(r *Report) slotset.Set { return r.AbsenceNoted }).Len(),
		Moving:       moving.Len(),
		Held:         s.Map.Held().Len(),
		NoRoom:       s.Room.NoRoom.Len(),
		HandingOver:  standIn.Without(degraded).Without(moving).Len(),
		Ownerless:    serving.Complement().Without(unreported),
		Unreported:   unreported.Len(),
	}
}

func (s Survey) nodes() []Node {
	members, shares := s.members(), map[engine.NodeID]int{}
	preferred, far := map[engine.NodeID]bool{}, map[engine.NodeID]bool{}
	for slot := range uint16(engine.Slots) {
		preferred[s.Map.Members(slot)[0]] = true
		for _, id := range s.Map.Members(slot) {
			shares[id]++
			far[id] = far[id] || s.Map.Tier(slot, id)&engine.Far != 0
		}
	}
	var lines []Node
	slowTogether, stuck := s.slowTogether(), s.stuckAt()
	for _, n := range s.Map.Nodes {
		if n.State.IsOut() {
			n.State = clustermap.Out
		}
		line := newNode(n)
		line.Member, line.Stuck, line.State = members[n.ID], stuck[n.ID], cmp.Or(string(n.State), Down)
		line.Holds, line.holdsUpSlots = max(line.Slots, shares[n.ID]), slowTogether[n.ID]
		line.DistanceMillis, line.Far = int(s.Map.Distances[n.ID]), far[n.ID] && !preferred[n.ID]
		if r := s.Reports[n.ID]; r != nil {
			line.Holds, line.Protocol, line.Version, line.Disk = r.Held.Len(), r.Protocol, r.Version, r.Disk
			line.NewestProtocol, line.Finishing = r.NewestProtocol, r.Finishing
			line.Memory, line.Credentials, line.Shards, line.SkewSeconds = r.Memory, r.Credentials, r.Shards, r.SkewSeconds
			line.Datagrams = r.Datagrams
			line.Benched, line.ClocksSplit = r.Benched, r.ClocksSplit
			line.Generation = r.Generation
			line.Answers, line.Owns, line.State = true, r.Serving.Len(), cmp.Or(string(n.State), Up)
			line.Untrusted = max(line.Untrusted, r.Untrusted)
		} else if s.Slow[n.ID] {
			line.State = cmp.Or(string(n.State), Slow)
		} else {
			line.Withheld = 0 // Owners go by what it said last, however long ago.
		}
		if slices.Contains(s.Lost, n.ID) {
			line.State = Lost
		}
		lines = append(lines, line)
	}
	for _, n := range s.Waiting() {
		line := newNode(n)
		line.State, line.Answers = Joining, true
		lines = append(lines, line)
	}
	// Shorter names first puts n2 before n10.
	slices.SortStableFunc(lines, func(a, b Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return lines
}
