package front

// chain is a stretch of commands of which none is admitted behind one that was not. A package asks for
// one where it sends a write without waiting for the read before it. See clients/SPEC.md.
type chain struct {
	// left counts its commands, with the current one.
	left int
	// refusal is the error that the rest of them get.
	refusal string
}

// note takes what admission has said of the current command.
func (c *chain) note(refusal string) {
	if c.left > 0 && c.refusal == "" {
		c.refusal = refusal
	}
}

// pass ends the current command.
func (c *chain) pass() {
	if c.left > 1 {
		c.left--
	} else if c.left == 1 {
		*c = chain{}
	}
}

// Chain makes a chain of so many commands after the current one.
func (c client) Chain(commands int) { c.s.chain = chain{left: 1 + commands} }
