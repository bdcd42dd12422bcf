package load

import (
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/resp"
)

func TestWrongDeletesOfManyKeysAreCaught(t *testing.T) {
	all := resp.AppendInt(nil, sweepKeys)
	for caught, bug := range map[string]func(f *fake, args []string) []byte{
		"was made again": func(f *fake, args []string) []byte { f.deleteEach(args[2:3], args[3:]); return all },
		"is left":        func(f *fake, args []string) []byte { f.deleteEach(args[:3], args[5:]); return all },
		"every attempt was refused": func(f *fake, args []string) []byte {
			f.deleteEach(args[:3], args[3:4])
			return resp.AppendError(nil, "ERR CLUSTERDOWN")
		},
	} {
		t.Run(caught, func(t *testing.T) {
			t.Parallel()
			totals := exercise(t, &fake{bug: func(f *fake, args []string) []byte {
				if len(args) < sweepKeys || args[2] != "DEL" {
					return nil
				}
				return bug(f, args)
			}}, 200_000)
			if !strings.Contains(strings.Join(totals.Breaches, ""), caught) {
				t.Errorf("breaches: %q", totals.Breaches)
			}
		})
	}
}
