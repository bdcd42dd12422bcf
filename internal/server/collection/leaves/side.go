package leaves

import "github.com/regrid/regrid/internal/server/table"

// Side, 0 or 1, tells apart the leaves of two maps in one register. Those of side 1
// have a zero before their number of entries, which is never zero itself.
type Side uint8

// Other returns the opposite side.
func (s Side) Other() Side { return 1 - s }

func (s Side) beginLeaf(data []byte) []byte {
	if s == 0 {
		return append(data, partKind)
	}
	return append(data, partKind, 0)
}

// leafIn returns what follows that beginning, or nil if the part is no leaf of this side.
func (s Side) leafIn(data []byte) []byte {
	if len(data) < 2 || data[0] != partKind || (data[1] == 0) != (s == 1) {
		return nil
	}
	return data[1+s:]
}

// storedLeaves lists those of the map's side. It reads them only if it must.
func (m *Map) storedLeaves() (ids []table.Ballot) {
	if !m.shared {
		return m.parts.LeafIDs()
	}
	m.parts.Glance(func(part table.Part) {
		if m.side.leafIn(part.Data) != nil {
			ids = append(ids, part.ID)
		}
	})
	return ids
}
