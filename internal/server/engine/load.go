package engine

// This file reads the disk at start-up. Every error means that it is damaged.

// Load takes in the engine's records of the commits that are kept on disk, oldest first.
// The File must Count those commits.
func (n *Node) Load(records []byte) error { return n.disk.Load(records) }

// Start ends the loading of the commits keptFrom to lastCommit.
func (n *Node) Start(lastCommit, keptFrom uint64) error {
	n.paxos.InDoubt, n.paxos.Past, n.paxos.Replicas = n.cfg.InDoubt, n.cfg.Past, n.cfg.Replicas
	if n.cfg.Position != nil {
		n.paxos.Regranted = n.cfg.Position.Outrun
	}
	if err := n.paxos.Start(n.cfg.Old); err != nil {
		return err
	}
	n.disk.Start(lastCommit, keptFrom)
	n.dispatch()
	n.publishPrefixes()
	return nil
}
