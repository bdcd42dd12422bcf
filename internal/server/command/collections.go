package command

import (
	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

// A command on a collection travels with its arguments as they came. The owner reads them, since
// which error Valkey gives can depend on what the key holds.

func collectionSpecs() (list []*Spec) {
	for kind, commands := range collection.Commands {
		for number, c := range commands {
			s := write(c.Name, c.Arity, op.Op{Code: op.Collect, Type: op.Type(kind), Number: int64(number)}, nil)
			s.Write, s.form = c.Traits&collection.Writes != 0, formCollection
			if c.Traits&collection.Draws != 0 {
				s.base.Flags = op.Drawn
			}
			list = append(list, s)
		}
	}
	return list
}

func (s *Spec) parseCollection(id op.ID, args [][]byte, buf []byte) Parsed {
	o, c := s.base, collection.CommandOf(&s.base)
	o.ID = id
	p := Parsed{Key: args[1], Op: op.AppendItems(o.Append(buf), args[2:]), Write: s.Write, HasID: id != op.ID{}, Right: s.right}
	if s.Write {
		p.Access = acl.Write
	}
	if !s.Write || c.RevealsWith(args[2:]) {
		p.Access |= acl.Read
	}
	p.Joinable = p.HasID && len(p.Op)-len(buf) <= maxJoinable && c.Traits&collection.Ranges == 0
	return p
}
