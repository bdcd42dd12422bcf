package courier

import "github.com/regrid/regrid/internal/datagram"

// flights is a list, since a client seldom has more than a few, which are found sooner in one cache line than in a map.
type flights []flight

type flight struct {
	nonce   datagram.Nonce
	attempt *attempt
}

func (f *flights) add(nonce datagram.Nonce, a *attempt) {
	a.place = int32(len(*f))
	*f = append(*f, flight{nonce, a})
}

// find returns nil if none has the nonce. Probes that are never answered sink to the start.
func (f flights) find(nonce datagram.Nonce) *attempt {
	for i := len(f) - 1; i >= 0; i-- {
		if f[i].nonce == nonce {
			return f[i].attempt
		}
	}
	return nil
}

// remove takes one that is there.
func (f *flights) remove(a *attempt) {
	all, last := *f, len(*f)-1
	all[last].attempt.place = a.place
	all[a.place] = all[last]
	all[last], *f = flight{}, all[:last]
}
