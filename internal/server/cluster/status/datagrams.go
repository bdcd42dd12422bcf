package status

import "fmt"

// Datagrams is what keeps lone calls from coming to a node over UDP. Releases before 8 leave it out.
type Datagrams struct {
	NoPort bool `json:"noPort,omitempty"`
	// FallenBack counts the connections whose clients have found that their datagrams do not pass.
	FallenBack int `json:"fallenBack,omitempty"`
}

func datagramNotes(st *Status) (notes []Problem) {
	var lacking, unreached []string
	connections := 0
	for _, n := range st.Nodes {
		switch {
		case n.Datagrams.NoPort:
			lacking = append(lacking, n.Name)
		case n.Datagrams.FallenBack > 0:
			unreached = append(unreached, n.Name)
			connections += n.Datagrams.FallenBack
		}
	}
	if len(lacking) > 0 {
		notes = append(notes, Problem{
			fmt.Sprintf("There is no UDP port on %s, so lone calls cost more there.", list(lacking)),
			"Unless that is meant, start each without --no-datagrams, and with the UDP port of --listen free. Its log gives the reason.",
		})
	}
	if len(unreached) > 0 {
		notes = append(notes, Problem{
			fmt.Sprintf("Some clients' datagrams to %s do not pass, so their lone calls cost more. Connections in their place: %d.", list(unreached), connections),
			"Let UDP packets of 1,200 bytes pass both ways between clients and each node's advertised address.",
		})
	}
	return notes
}
