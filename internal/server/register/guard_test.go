package register

import (
	"strconv"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/command"
)

// watch returns a function that runs an empty transaction, guarded from now on.
func (o *owner) watch() (exec func() string) {
	stamp, err := strconv.ParseUint(o.do("REG.STAMP", "k"), 10, 64)
	if err != nil {
		o.tb.Fatal(err)
	}
	return func() string {
		p, err := (&command.Transaction{Guards: []command.Guard{{Key: []byte("k"), Stamp: stamp}}}).Join()
		if err != nil {
			o.tb.Fatal(err)
		}
		o.open()
		defer o.seal()
		return o.render(o.register.Apply(p.Op, nil))
	}
}

func TestGuardSeesEveryChange(t *testing.T) {
	set := func(o *owner) { o.do("SET", "k", "1", "EX", "10") }
	del := func(o *owner) { o.do("DEL", "k") }
	refused := func(o *owner) { o.do("ONCE", o.id("a"), "SET", "k", "2", "IFEQ", "other") }
	expire := func(o *owner) { o.pass(time.Minute) }
	farBase := func(o *owner) { o.env.BaseVersion = 1000 }
	tidy, failOver := (*owner).tidy, (*owner).failOver
	type steps []func(*owner)
	for name, story := range map[string]struct {
		before, after steps
		want          string
	}{
		"absent":                       {nil, steps{refused}, "[]"},
		"present":                      {steps{set}, steps{refused, farBase, failOver}, "[]"},
		"deleted before, then removed": {steps{set, del, farBase}, steps{tidy}, "[]"},
		"set to the same value":        {steps{set, farBase}, steps{set}, "nil"},
		"expired":                      {steps{set}, steps{expire}, "nil"},
		"deleted and removed":          {steps{set}, steps{del, tidy}, "nil"},
		"created and deleted":          {nil, steps{set, del}, "nil"},
		"created, deleted and removed": {steps{farBase}, steps{set, del, tidy, failOver}, "nil"},
		"created again and deleted":    {steps{set, del, farBase}, steps{set, del}, "nil"},
	} {
		o := newOwner(t)
		for _, step := range story.before {
			step(o)
		}
		exec := o.watch()
		for _, step := range story.after {
			step(o)
		}
		o.check(name, exec(), story.want)
	}
}
