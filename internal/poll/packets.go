package poll

import "time"

// MostPackets is how many a Packets receives or sends in one system call.
const MostPackets = 32

// Packet is one that has been received, or is to be sent.
type Packet struct {
	Data []byte
	// Path is where it has come from, and so where its answer goes.
	Path Path
	// Waited is for how long the kernel had held it, by the wall clock.
	Waited time.Duration
}
