package register

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/table"
)

func TestMisuseOfARegisterPanics(t *testing.T) {
	nextID := func() table.Ballot { return table.Ballot{Epoch: 1, Seq: 1} }
	misuses := map[string]func(*Register){
		"is sealed in the midst": func(r *Register) {
			r.checkpoint()
			r.Seal(new(table.Change), nextID)
		},
		"is closed in the midst": func(r *Register) {
			new(Group).Add(r)
			r.Close()
		},
		"joins a group in the midst": func(r *Register) {
			new(Group).Add(r)
			new(Group).Add(r)
		},
		"has parts already": func(r *Register) { r.Seal(&table.Change{Drop: []table.Ballot{nextID()}}, nextID) },
		"a checkpoint that is not open": func(r *Register) {
			c := r.checkpoint()
			r.finish(&c, true)
			r.finish(&c, true)
		},
	}
	for want, misuse := range misuses {
		t.Run(want, func(t *testing.T) {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
					t.Errorf("the panic is %s", got)
				}
			}()
			r := new(Register)
			r.Open(Stored{Key: []byte("k")}, Env{})
			misuse(r)
		})
	}
}
