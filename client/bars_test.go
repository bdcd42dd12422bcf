package client

import (
	"testing"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/routing"
)

func TestACommandThatABarStopsGetsABarOfItsOwn(t *testing.T) {
	var bs bars
	stepAt := func(at int64, e effect, telling string) *step {
		return &step{
			operation:   operation{call: newCall(plain, "k"), client: new(Client)},
			Command:     &relay.Command{Words: []string{"ANY", "k"}, At: at},
			description: description{Keys: routing.Keys{All: []string{"k"}}, effect: e, telling: telling},
		}
	}
	passes := func(at int64, telling string) bool {
		s := stepAt(at, writes, telling)
		bs.screen([]*step{s})
		return s.open()
	}
	read := stepAt(1, reads, "")
	read.giveUp(errLate)
	if bs.raise([]*step{read}); passes(2, "a transaction") {
		t.Fatal("a transaction ran behind the failed read")
	}
	if bs.End(2, 3); passes(3, "") {
		t.Error("a delete ran behind the transaction, whose refusal is unread")
	}
	if !passes(4, "another transaction") {
		t.Error("two that tell can keep each other barred")
	}
	if bs.End(3, 5); !passes(5, "") {
		t.Error("the second bar has not ended")
	}
}
