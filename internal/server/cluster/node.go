// Package cluster decides where slots should be, and tells every node.
//
// It founds a cluster, lets nodes join and leave, keeps the cluster map (itself
// a register), and answers the operator's commands. Nearly all of it is advice to
// the protocol core: only a slot that has no trusted majority may wait for anything here.
package cluster

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
)

// DefaultRepairAfter outlasts a reboot or an upgrade, which need no repair.
const DefaultRepairAfter = 10 * time.Minute

// Node is what an Agent needs of the process that it runs in.
type Node interface {
	// Do runs f with the core to itself, and waits. Once the core has stopped it returns
	// without running f.
	Do(f func(*shard.Set))
	// Report describes each slot that the node holds, or only those that it serves, in short steps. It waits, unless the node has stopped.
	Report(onlyServing bool, visit func(*engine.SlotReport))
	// Execute runs one request to its end. After an error the request may still
	// belong to the core.
	Execute(ctx context.Context, req *engine.Request) error
	// SetVersion lets the disk and the core use a version.
	SetVersion(release.Version)
	// ReviewLinks ends the links that the Agent's MayLink no longer allows.
	ReviewLinks()
	// Describe adds what the process knows of itself and its machine.
	Describe(*status.Report)
	Effort() Effort
	// Limits returns the sizes of data from which the node refuses growth.
	Limits() room.Size
	// Prefixes returns what the configured prefixes take here, or nil if there are none.
	Prefixes() *quota.Accounts
	// ControlListener yields the connections that peers make with DialControl.
	ControlListener() net.Listener
	DialControl(ctx context.Context, peerAddr string) (net.Conn, error)
}

// Config is what the operator says of a node.
type Config struct {
	Name, Host, Zone string
	// ClientAddr and PeerAddr are the addresses that others dial.
	ClientAddr, PeerAddr string
	// ClusterAddr is that of the cluster port, if the node has one.
	ClusterAddr string
	// Join lists peer addresses at which to look for the cluster.
	Join []string
	// RepairAfter is how long a neighbour may stay dead or useless before its slots are
	// rebuilt elsewhere. Zero means never.
	RepairAfter time.Duration
	// Users is nil without credentials, when anyone can fetch the map.
	Users *acl.Directory
	// ChannelsChanged, unless nil, is called once Agent.Channels gives other prefixes. It must not block.
	ChannelsChanged func()
	Log             *slog.Logger
}

// Validate refuses a name, a domain or an address that the map cannot hold.
func (c Config) Validate() error { return c.describe(1).Validate() }

func (c Config) describe(id engine.NodeID) clustermap.Node {
	return clustermap.Node{ID: id, Name: c.Name, Host: c.Host, Zone: c.Zone, ClientAddr: c.ClientAddr, PeerAddr: c.PeerAddr, ClusterAddr: c.ClusterAddr}
}
