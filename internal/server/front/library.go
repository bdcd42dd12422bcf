package front

import "bytes"

// ioredis's cluster client picks a node for each command anew, and at random once it has lost one. With several nodes
// it would send a transaction to another than its WATCH, so it is shown only one. See journal/bugs/nameless-ioredis-loses-its-watch.md.

const ioredis = "ioredis"

// noteLibrary sees a command before the user's rights are checked. ioredis and its forks always name the connection on which they read the slots.
func (s *session) noteLibrary(command string, args [][]byte) {
	if command == "client|setname" && len(args) == 1 {
		s.routesEach = bytes.HasPrefix(args[0], []byte(ioredis))
	}
}
