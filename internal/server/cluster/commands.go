package cluster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
)

// The operator's calls, which arrive on the client port as REGRID verb json.
const (
	HelloCall         control.Method[None, Hello]                 = "hello"
	ClaimCall         control.Method[*clustermap.Map, None]       = "claim"
	ClaimedCall       control.Method[None, *clustermap.Map]       = "claimed"
	FoundCall         control.Method[uint64, None]                = "found"
	StatusCall        control.Method[None, *status.Status]        = "status"
	RemoveCall        control.Method[Removal, []engine.NodeID]    = "remove"
	CancelRemovalCall control.Method[string, None]                = "cancel-removal"
	RecoverCall       control.Method[Recovering, Recovery]        = "recover"
	ResumeCall        control.Method[Resumption, Recovery]        = "resume"
	AutomaticCall     control.Method[engine.Automatic, None]      = "automatic"
	PreferZoneCall    control.Method[string, None]                = "prefer-zone"
	ClusterPortsCall  control.Method[bool, None]                  = "cluster-ports"
	ConfigureCall     control.Method[Settings, []string]          = "configure"
	PrefixesCall      control.Method[[]quota.Prefix, []string]    = "prefixes"
	ChannelsCall      control.Method[channel.Change, ChannelsSet] = "channels"
	NewTicketKeysCall control.Method[None, []string]              = "new-ticket-keys"
	FinishUpgradeCall control.Method[None, None]                  = "finish-upgrade"
)

// AdminTimeout bounds any of the operator's calls.
const AdminTimeout = 30 * time.Second

const (
	// mapReadTimeout is how long a status waits for the map's own slot.
	mapReadTimeout = 250 * time.Millisecond
	// A survey waits for a node for reportTimeout, and longer in a large cluster,
	// where setting up the connections takes a while.
	reportTimeout, reportTimePerNode = time.Second, 2 * time.Millisecond
	// maxSurveys bounds the calls that clients asking for the status can cause.
	maxSurveys = 4
)

func (a *Agent) adminHandlers() control.Handlers {
	h := control.Handlers{}
	HelloCall.Handle(h, a.hello)
	ClaimCall.Handle(h, a.claim)
	ClaimedCall.Handle(h, a.claimed)
	FoundCall.Handle(h, a.found)
	StatusCall.Handle(h, func(ctx context.Context, _ None) (*status.Status, error) { return a.Status(ctx) })
	RemoveCall.Handle(h, a.remove)
	CancelRemovalCall.Handle(h, a.cancelRemoval)
	RecoverCall.Handle(h, a.recover)
	ResumeCall.Handle(h, a.resume)
	AutomaticCall.Handle(h, a.setAutomatic)
	PreferZoneCall.Handle(h, a.preferZone)
	ClusterPortsCall.Handle(h, a.setClusterPorts)
	ConfigureCall.Handle(h, a.configure)
	PrefixesCall.Handle(h, a.setPrefixes)
	ChannelsCall.Handle(h, a.changeChannels)
	NewTicketKeysCall.Handle(h, a.tickets.replace)
	FinishUpgradeCall.Handle(h, a.finishUpgrade)
	return h
}

// Admin runs one of the operator's calls.
func (a *Agent) Admin(ctx context.Context, verb string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, AdminTimeout)
	defer cancel()
	return a.admin.Dispatch(ctx, verb, body)
}

// Status is the state of the whole cluster.
type Status = status.Status

// Status asks every node how it is.
func (a *Agent) Status(ctx context.Context) (*Status, error) {
	if !a.Founded() {
		return status.Unfounded(a.self), nil
	}
	select {
	case a.surveys <- struct{}{}:
		defer func() { <-a.surveys }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The register may hold a change of which no node has heard yet. If it cannot
	// be read, the survey will show why.
	readCtx, cancel := context.WithTimeout(ctx, mapReadTimeout)
	defer cancel()
	_, _ = a.readMap(readCtx)
	survey := a.survey(ctx)
	// The reports came before the wait for the silent nodes. If they still count on one of
	// those, it may have stopped just then, and taken with it slots that they say are served.
	if slices.Contains(slices.Collect(maps.Values(survey.Silent())), true) {
		survey = a.survey(ctx)
	}
	survey.Slow, survey.TooOld = a.findSlow(ctx, survey), a.findTooOld(ctx, survey)
	survey.Cases = a.dryRun(ctx, survey)
	survey.ShutOut = a.findShutOut(ctx, survey.Slow)
	maps.DeleteFunc(survey.Slow, func(id engine.NodeID, _ bool) bool { return survey.ShutOut[id] })
	st, own := survey.Status(), survey.Reports[a.self.ID]
	st.FromStalledDisk = own != nil && own.Disk.Stalled()
	return st, ctx.Err()
}

// Peaks returns the hottest keys that this node has owned in the last hour.
func (a *Agent) Peaks() []status.Peak { return a.peaks.LastHour(time.Now()) }

// CopiesMissing is how many copies each slot lacks for want of nodes.
func (a *Agent) CopiesMissing() int {
	m := a.currentMap()
	if m == nil {
		return 0
	}
	return m.Replicas - status.Copies(m)
}

// findSlow tells the nodes that are merely slow from those that are down. A report
// takes many turns of a node's core, but a greeting takes none.
func (a *Agent) findSlow(ctx context.Context, survey status.Survey) map[engine.NodeID]bool {
	return askEach(ctx, survey.Silent(), func(ctx context.Context, id engine.NodeID, heard bool) bool {
		addr, ok := a.PeerAddr(id)
		return heard || ok && a.runsElsewhere(ctx, id, addr)
	})
}

// findShutOut returns those among some nodes that gave no report because their release is older than the cluster's.
func (a *Agent) findShutOut(ctx context.Context, among map[engine.NodeID]bool) map[engine.NodeID]bool {
	return askEach(ctx, among, func(ctx context.Context, id engine.NodeID, _ bool) bool {
		r, err := reportCall.callAs(ctx, a, release.FirstMap, id, reportTimeout, None{})
		return err == nil && r != nil && r.NewestProtocol < int(a.Version())
	})
}

// findTooOld returns the nodes that wait to join, and whose release cannot read the map.
func (a *Agent) findTooOld(ctx context.Context, survey status.Survey) map[engine.NodeID]bool {
	addrs := map[engine.NodeID]string{}
	for _, n := range survey.Waiting() {
		addrs[n.ID] = n.PeerAddr
	}
	return askEach(ctx, addrs, func(ctx context.Context, id engine.NodeID, addr string) bool {
		hello, err := HelloCall.Call(ctx, a.peers, addr, callTimeout, None{})
		return err == nil && hello.Node.ID == id && max(hello.NewestProtocol, release.FirstMap) < survey.Map.Version()
	})
}

// askEach puts a question about all nodes at once, and returns those for which the answer is yes.
func askEach[T any](ctx context.Context, nodes map[engine.NodeID]T, ask func(context.Context, engine.NodeID, T) bool) map[engine.NodeID]bool {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var mu sync.Mutex
	yes := map[engine.NodeID]bool{}
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for id, known := range nodes {
		calls.Go(func() error {
			if ask(ctx, id, known) {
				mu.Lock()
				defer mu.Unlock()
				yes[id] = true
			}
			return nil
		})
	}
	_ = calls.Wait() // no call returns an error
	return yes
}

func surveyTimeout(m *clustermap.Map) time.Duration {
	return reportTimeout + reportTimePerNode*time.Duration(len(m.Nodes))
}

func (a *Agent) survey(ctx context.Context) status.Survey {
	r := a.file.Record()
	s := status.Survey{Map: r.Map, Lost: r.Lost, Reports: reportCall.broadcast(ctx, a, surveyTimeout(r.Map), None{})}
	maps.DeleteFunc(s.Reports, func(_ engine.NodeID, r *status.Report) bool { return r == nil })
	if len(r.Map.Holds) > 0 {
		s.Room = room.Reckon(r.Map, a.accounts(ctx, slices.Collect(maps.Keys(s.Reports)), roomRequest{}), r.Lost)
	}
	if _, ok := r.Map.Node(a.self.ID); !ok && !r.Map.WasRemoved(a.self.ID) {
		s.Joining = []clustermap.Node{a.self}
	}
	return s
}

func (a *Agent) report(context.Context, None) (*status.Report, error) {
	m := a.currentMap()
	tally := status.NewTally(m, a.self.ID)
	var hot []engine.HotKey
	err := errStopping
	a.node.Report(false, tally.Add)
	a.node.Do(func(core *shard.Set) { hot, err = slices.Clone(core.HotKeys()), nil })
	report := tally.Report(hot)
	a.node.Describe(report)
	report.Peaks, report.Prefixes = a.Peaks(), a.node.Prefixes().InUse()
	report.Finishing = a.file.Record().Finishing > m.Version()
	if stuck := a.stuck.Load(); stuck != nil {
		report.Stuck = *stuck
	}
	_, report.Joining = a.contacts.unlisted(m)
	return report, err
}
