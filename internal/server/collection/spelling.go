package collection

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// LeadingOptions counts the options with which a write's arguments begin. Only ZADD has any.
func LeadingOptions(o *op.Op) (count int) {
	if c := CommandOf(o); c == nil || c.Name != "zadd" {
		return 0
	}
	for words := wire.NewReader(o.Items); words.Len() > 0; count++ {
		if word := words.Bytes(); !slices.ContainsFunc(scoreWords, func(w scoreWord) bool { return op.Is(word, w.word) }) {
			break
		}
	}
	return count
}
