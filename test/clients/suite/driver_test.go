package suite

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
)

// request is a line of a driver's input. The driver serves each at once, beside the others.
type request struct {
	N      int    `json:"n"`
	Client string `json:"client"`
	// Op is one of these, and gets one answer unless it says otherwise.
	//
	//	open        makes a client of Kind, with Addr, Timeout (or its default), Password, Provider, OwnLogin, Map, NoDiscovery and a Pool of so many connections
	//	duplicate   replaces the client with a copy that has another Addr and Password, by the library's means if it has any
	//	transact    answers once it watches Key, and after commit with whether it has set Key to 1000; Unguarded, it only does the latter
	//	commit      lets that go on
	//	password    changes what the client's provider gives
	//	send        sends Commands, as a pipeline if there are several, and in ioredis always. A caller that can cancel does so after Wait.
	//	resolve     settles ID on Key
	//	wait        waits until Key has another Version, and gives the value
	//	subscribe   answers with each value of Key, and each error. It also watches the keys in OtherKey, which has
	//	            spaces between. With Stream, it reads as from go-redis's Channel.
	//	follow      answers with key=value for each state under the prefix Key, with no value for a deletion
	//	reconnect   has the library replace the connection of that
	//	listen      subscribes to Key, and answers with key=value for each message, and with each error
	//	widen       adds the prefix Key: to that, and a PING. listen answers with pong at its reply.
	//	lease       answers with the token once it holds Key for TTL, and again, perhaps with an error, after leave
	//	            or Hold. It gives up after Wait.
	//	leave       ends that block
	//	disconnect  has the library close its connections
	//	hang-up     closes the sending side of its connection to the agent
	//	close       ends the client
	Op string `json:"op"`

	Kind        string            `json:"kind,omitempty"`
	Addr        string            `json:"addr,omitempty"`
	Timeout     int64             `json:"timeout,omitempty"` // in milliseconds, as are TTL, Wait and Hold
	Password    string            `json:"password,omitempty"`
	Map         map[string]string `json:"map,omitempty"`
	NoDiscovery bool              `json:"noDiscovery,omitempty"`
	Datagrams   bool              `json:"datagrams,omitempty"` // The engine may send them.
	Provider    bool              `json:"provider,omitempty"`  // it has one though there is no Password yet
	OwnLogin    bool              `json:"ownLogin,omitempty"`  // the program sends AUTH itself, if the library has a place for that
	Unawaited   bool              `json:"unawaited,omitempty"` // in ioredis, separate calls take the pipeline's place
	Hasty       bool              `json:"hasty,omitempty"`     // the library soon gives up on connecting, and go-redis keeps no connection
	Unguarded   bool              `json:"unguarded,omitempty"`
	Unwrapped   bool              `json:"unwrapped,omitempty"` // the library goes without the package
	Commands    [][]string        `json:"commands,omitempty"`
	Key         string            `json:"key,omitempty"`
	OtherKey    string            `json:"otherKey,omitempty"`
	ID          string            `json:"id,omitempty"`
	Version     uint64            `json:"version,omitempty"`
	TTL         int64             `json:"ttl,omitempty"`
	Wait        int64             `json:"wait,omitempty"`
	Hold        int64             `json:"hold,omitempty"`
	Pool        int               `json:"pool,omitempty"`
	Stream      bool              `json:"stream,omitempty"`
}

// answer is a line of a driver's output.
type answer struct {
	N       int
	Results []result
}

// result is a reply or an error.
type result struct {
	// Value has numbers, strings, nulls and arrays. It is false for a resolved write that did not run.
	Value any
	Error string
	// ID is set if the client says that the outcome is unknown.
	ID string
}

// maxAnswers is more than any case leaves unread.
const maxAnswers = 1000

type driver struct {
	serve func(request)

	mu      sync.Mutex
	answers []chan []result // by request
}

func startDriver(t *testing.T) *driver {
	if *driverCommand == "" {
		return newGoDriver()
	}
	d := new(driver)
	words := strings.Fields(*driverCommand)
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() {
		in.Close()
		must(t, cmd.Wait())
	})
	d.serve = func(r request) { _ = json.NewEncoder(in).Encode(r) } // the case then misses its answer
	go func() {
		for lines, a := json.NewDecoder(out), (answer{}); lines.Decode(&a) == nil; a = (answer{}) {
			d.deliver(a)
		}
	}()
	return d
}

func (d *driver) start(r request) <-chan []result {
	answers := make(chan []result, maxAnswers)
	d.mu.Lock()
	r.N, d.answers = len(d.answers), append(d.answers, answers)
	d.mu.Unlock()
	d.serve(r)
	return answers
}

func (d *driver) deliver(a answer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	select {
	case d.answers[a.N] <- a.Results:
	default:
	}
}
