package front

import (
	"bytes"
	"strings"

	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/release"
)

// ioredis's cluster client picks a node for each command anew, and at random once it has lost one. With several nodes
// it would send a transaction to another than its WATCH, so it is shown only one. See journal/bugs/nameless-ioredis-loses-its-watch.md.

const ioredis = "ioredis"

// errOldList has the code at which ioredis reads the slots again, and repeats the command.
const errOldList = "CLUSTERDOWN ioredis must use a client port: this client's list of nodes is from an earlier release"

// noteLibrary sees a command before the user's rights are checked. ioredis and its forks always name the connection on which they read the slots.
func (s *session) noteLibrary(command string, args [][]byte) {
	if command == "client|setname" && len(args) == 1 {
		s.routesEach = bytes.HasPrefix(args[0], []byte(ioredis))
	}
}

// hasOldList waits for the finish of an upgrade. An older node would give that list again, and ioredis would then repeat each command at random.
func (s *session) hasOldList() bool {
	return s.origin == builtin.StockOnClusterPort && strings.HasPrefix(s.profile.Library, ioredis) && s.ownersKnow(release.V7)
}

// refuseOldList leaves the code unmasked. A repeat is safe, since ioredis repeats no pipeline in which a write has run.
func (s *session) refuseOldList(refuse func(text string)) {
	refuse(errOldList)
	s.calls.last.bare = true
}
