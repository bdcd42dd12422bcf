package msg

import (
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// Patch is a register's state for a receiver whose parts the sender has not seen. The state adds
// the newer parts, and Kept names all the others. The receiver drops any that are not among them.
// A large collection's names its latest drops instead.
type Patch struct {
	table.Change
	Kept []table.Ballot
}

// Patches is a list of them, encoded.
type Patches []byte

// Append adds p to a list.
func (p *Patch) Append(list Patches) Patches {
	list = table.AppendBallots(p.Change.Append(list), p.Kept)
	if p.Timed {
		list = p.Age.Append(list)
	}
	return list
}

func (p *Patch) read(r *wire.Reader) {
	p.Read(r)
	p.Kept = table.ReadBallots(r, p.Kept[:0])
	if p.Timed {
		p.Age = table.ReadAge(r)
	}
}

// All yields the patches, each of which lasts until the next.
func (list Patches) All(yield func(*Patch) bool) {
	if len(list) == 0 {
		return
	}
	p := new(Patch)
	for r := wire.NewReader(list); r.Len() > 0; {
		if p.read(&r); !yield(p) {
			return
		}
	}
}

// readPatches takes the rest of a message, and checks every patch.
func readPatches(r *wire.Reader) Patches {
	if r.Len() == 0 {
		return nil
	}
	list, p := r.Rest(), new(Patch)
	for r.Len() > 0 {
		p.read(r)
	}
	return list
}
