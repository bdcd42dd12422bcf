package node

import (
	"cmp"
	"log/slog"
	"syscall"

	"github.com/regrid/regrid/internal/server/front"
)

// spareDescriptors, or a quarter of the limit if that is less, are kept from clients.
const spareDescriptors = 1024

// fitClients lowers a limit on clients to what the limit on open files allows. A
// crowd would otherwise compete for the last descriptors with links to peers and
// with the identity file, and those who lost would be cut off with no reason given.
func fitClients(wanted int, log *slog.Logger) int {
	wanted = cmp.Or(wanted, front.DefaultMaxClients)
	var files syscall.Rlimit // Go has raised it as far as it can
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return wanted
	}
	room := files.Cur - min(files.Cur/4, spareDescriptors)
	if uint64(wanted) <= room {
		return wanted
	}
	log.Warn("the limit on open files leaves room for fewer clients than --max-clients", "open_files", files.Cur, "clients", room)
	return int(room)
}
