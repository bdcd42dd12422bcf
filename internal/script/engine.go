package script

import "github.com/regrid/regrid/internal/op"

// Host runs a script's commands.
type Host interface {
	Call(args [][]byte) (reply []byte, touched int)
}

// Job is one run of a script.
type Job struct {
	Source, Key, Args []byte
	HasKey            bool
}

// Engine runs scripts.
type Engine struct{}

// NewEngine returns an engine.
func NewEngine() *Engine { return &Engine{} }

// Refuel starts a new budget.
func (e *Engine) Refuel() {}

// Run refuses every script until the interpreter is in.
func (e *Engine) Run(_ Job, _ Host, reply []byte) []byte {
	return op.AppendText(reply, op.Error, "ERR scripts are not supported yet")
}
