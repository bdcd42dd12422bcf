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

func Example_aBackupIsOnlyForEmptySlots() {
	var r cluster.Recovery
	r.Salvaged.Add(7)
	r.Emptied.Add(9)
	printRecovery(r)
	// Output:
	// 1 slots go on from a minority, and may have lost recent writes: 7
	// 1 slots had no copy left, and start empty: 9
	// restore only slots that start empty from a backup, since in others that brings back deleted keys: regrid import --slots LIST
}
