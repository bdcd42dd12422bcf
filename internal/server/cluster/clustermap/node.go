package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"unicode/utf8"

	"github.com/regrid/regrid/internal/server/engine"
)

// State is a node's part in the cluster. Only an Active node is given slots.
type State string

const (
	// Active is the ordinary state.
	Active State = ""
	// Leaving is a node that the operator is removing.
	Leaving State = "leaving"
	// Replaced is a disk whose name has passed to an empty one.
	Replaced State = "replaced"
	// Out is a node that stayed dead, or of no use, for too long. It becomes Active if it returns.
	Out State = "out"
	// Vacated is one that is Out, and that has since been seen to be a member of no slot.
	Vacated State = "vacated"
)

// IsOut reports whether the node has no share of the slots until it returns.
func (s State) IsOut() bool { return s == Out || s == Vacated }

// Departing reports whether the node is to be forgotten once it holds no slot.
func (s State) Departing() bool { return s == Leaving || s == Replaced }

// Node is one data directory, and the process that last ran on it.
type Node struct {
	ID         engine.NodeID `json:"id"`
	Name       string        `json:"name"`
	Host       string        `json:"host,omitempty"`
	Zone       string        `json:"zone,omitempty"`
	ClientAddr string        `json:"client"`
	PeerAddr   string        `json:"peer"`
	// ClusterAddr is that of the node's cluster port, if it has one.
	ClusterAddr string `json:"clusterAddr,omitempty"`
	State       State  `json:"state,omitempty"`
}

// Labels appear in commands that status tells the operator to type, so they
// hold nothing that a shell or a terminal would interpret.
var (
	labelPattern   = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.:@/+-]*$`) // a counted repeat would take 4 MB
	addressPattern = regexp.MustCompile(`^[\w.:%\[\]-]{1,261}$`)
)

// Validate checks what a node says of itself.
func (n Node) Validate() error {
	if n.ID == 0 {
		return errors.New("a node has no id")
	}
	for _, label := range [][2]string{{"name", n.Name}, {"host", n.Host}, {"zone", n.Zone}} {
		optional := label[0] != "name" && label[1] == ""
		if !optional && (!labelPattern.MatchString(label[1]) || utf8.RuneCountInString(label[1]) > 128) {
			return fmt.Errorf("%s %.140q must be 1 to 128 letters, digits and _.:@/+-, starting with a letter or digit", label[0], label[1])
		}
	}
	for _, addr := range []string{n.ClientAddr, n.PeerAddr, cmp.Or(n.ClusterAddr, n.ClientAddr)} {
		if _, _, err := net.SplitHostPort(addr); err != nil || !addressPattern.MatchString(addr) {
			return fmt.Errorf("address %.140q is not host:port", addr)
		}
	}
	return nil
}

// FormatID writes a node or cluster id for people.
func FormatID[ID ~uint64](id ID) string { return fmt.Sprintf("%016x", uint64(id)) }
