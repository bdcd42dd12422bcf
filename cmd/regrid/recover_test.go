package main

import "github.com/regrid/regrid/internal/server/cluster"

func Example_tornCopiesMayLackOldKeys() {
	var r cluster.Recovery
	r.Torn.Add(7)
	printTorn(r, "run recover again with --torn drop, to go on from their other copies or start them empty, or with --torn keep, to serve what is left")
	r.Salvaged.Add(7)
	printTorn(r, "run recover again with --torn drop, to go on from their other copies or start them empty, or with --torn keep, to serve what is left")
	// Output:
	// 1 slots stay down, since a copy was torn by a catch-up, and may lack keys of any age or hold half a transaction: 7
	// run recover again with --torn drop, to go on from their other copies or start them empty, or with --torn keep, to serve what is left
	// 1 slots go on from torn copies, and may lack keys of any age or hold half a transaction: 7
}
