package backup

import (
	"errors"
	"fmt"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/wire"
)

// A collection's line has a type and items, in the place of a value. Its register has the dump for a value.

func (l *line) isCollection() bool { return l.Type != "" || l.Items != nil || l.ItemsBase64 != nil }

func (l *line) setItems(kind op.Type, dump string) error {
	var all spelling
	items := make(packed, 0, len(dump))
	err := collection.VisitItems(kind, []byte(dump), func(item []byte) {
		items = wire.AppendBytes(items, item)
		all.add(item)
	})
	if l.Type = kind.String(); all.isText() {
		l.Items = &itemList[string]{items}
	} else {
		l.ItemsBase64 = &itemList[[]byte]{items}
	}
	return err
}

func (l *line) items() packed {
	if l.Items != nil {
		return l.Items.packed
	}
	return orZero(l.ItemsBase64).packed
}

func (l *line) collection() (op.Type, string, error) {
	kind := op.TypeNamed([]byte(l.Type))
	switch {
	case !kind.Valid() || kind == op.String:
		return 0, "", fmt.Errorf(`"type" is %.40q, but must be hash, set, zset or list; a string has neither "type" nor "items"`, l.Type)
	case (l.Items == nil) == (l.ItemsBase64 == nil):
		return 0, "", errors.New(`a collection needs exactly one of "items" and "items_base64"`)
	case l.Value != nil || l.ValueBase64 != nil || l.LeaseToken != 0 || l.LeaseTTL != 0:
		return 0, "", errors.New("a collection has no value, and is no lease")
	}
	dump, err := collection.AppendDump(make([]byte, 0, len(l.items())), kind, l.items().all)
	return kind, string(dump), err
}

// cutType takes a collection's type from the end of a reply to REG.DUMP.
func cutType(dump any) (rest any, _ op.Type) {
	if items, _ := dump.([]any); len(items) == 6 {
		name, _ := items[5].(string)
		return items[:5], op.TypeNamed([]byte(name))
	}
	return dump, op.String
}
