package front

// assert stays on in production. A session whose counts or order are wrong could give one command another's reply.
func assert(holds bool, what string) {
	if !holds {
		panic("front: it must hold that " + what)
	}
}
