package engine

// mesh is cores that are all linked to each other. One that is down is nil.
type mesh []*Node

func (m mesh) add(i int, n *Node) {
	m[i] = n
	for _, other := range m {
		if other != nil {
			n.PeerUp(other.cfg.ID, other.cfg.Incarnation, other.cfg.Run)
			other.PeerUp(n.cfg.ID, n.cfg.Incarnation, n.cfg.Run)
		}
	}
}

func (m mesh) kill(i int) {
	m[i] = nil
	for _, n := range m {
		if n != nil {
			n.PeerDown(NodeID(i + 1))
		}
	}
}

// nextCommit returns nil if none is due.
func (n *Node) nextCommit() *Commit {
	if commit, due := n.File().NextCommit(); due {
		return &commit
	}
	return nil
}

// loadCommit is how a node with one engine loads.
func (n *Node) loadCommit(payload []byte) error {
	n.File().Count(payload)
	return n.Load(payload)
}
