package msg

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/wire"
)

// Note gives the position of the sender's data file. As an Answer it gives a higher one that the
// sender has noted of the receiver's.
type Note struct {
	Answer   bool
	Position uint64
}

func (*Note) Kind() Kind { return KindNote }
func (m *Note) Append(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendBool(dst, m.Answer), m.Position)
}
func (m *Note) Read(r *wire.Reader) { *m = Note{r.Bool(), r.Uvarint()} }
