package engine

// This file reads the disk at start-up. Every error means that it is damaged.

// Load takes in the payload of a commit that is kept on disk. Call it, or else Deal,
// for each, oldest first.
func (n *Node) Load(payload []byte) error { return n.disk.Load(payload) }

// Deal is Load for a caller with several processors. It appends each record to one
// of the hands, always the same for a slot. Each hand is for a Share of its own.
func (n *Node) Deal(payload []byte, hands [][]byte) error { return n.disk.Deal(payload, hands) }

// Share loads some of a node's slots. It may be used at the same time as the node
// and its other shares.
type Share struct{ node *Node }

// NewShare returns an empty share, for Gather to take back before Start.
func (n *Node) NewShare() Share { return Share{New(n.cfg)} }

// Load takes in what has been dealt to the share's hand since the last call.
func (sh Share) Load(hand []byte) error { return sh.node.disk.LoadHand(hand) }

// Gather takes over the slots of a share that has loaded all of its hand.
func (n *Node) Gather(sh Share) { n.disk.Gather(sh.node.disk) }

// Start ends the loading of the commits keptFrom to lastCommit.
func (n *Node) Start(lastCommit, keptFrom uint64) error {
	if err := n.paxos.Start(n.cfg.Old); err != nil {
		return err
	}
	n.disk.Start(lastCommit, keptFrom)
	n.settle()
	return nil
}
