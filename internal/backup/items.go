package backup

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/regrid/regrid/internal/wire"
)

// packed has a collection's items, as wire.AppendBytes writes them. A slice of small ones would take many times the memory.
type packed []byte

func (p packed) all(yield func(item []byte) bool) {
	for r := wire.NewReader(p); r.Len() > 0; {
		if !yield(r.Bytes()) {
			return
		}
	}
}

// itemList is a []T in JSON.
type itemList[T string | []byte] struct{ packed packed }

func (l *itemList[T]) MarshalJSONTo(enc *jsontext.Encoder) error {
	if err := enc.WriteToken(jsontext.BeginArray); err != nil {
		return err
	}
	spelled := new(T)
	for item := range l.packed.all {
		*spelled = T(item)
		if err := json.MarshalEncode(enc, spelled); err != nil {
			return err
		}
	}
	return enc.WriteToken(jsontext.EndArray)
}

func (l *itemList[T]) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	if dec.PeekKind() != '[' {
		return json.UnmarshalDecode(dec, new([]T)) // for its error
	}
	_, err := dec.ReadToken()
	for item := new(T); err == nil && dec.PeekKind() != ']'; {
		err = json.UnmarshalDecode(dec, item)
		l.packed = wire.AppendBytes(l.packed, []byte(*item))
	}
	if err == nil {
		_, err = dec.ReadToken()
	}
	return err
}
