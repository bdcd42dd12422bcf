package work

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxPrefix    = 24
	maxRegisters = 200_000_000
	maxValue     = 1 << 20
	zipfExponent = 0.99
	maxKey       = 1 << 10
)

// Options choose and size a workload.
type Options struct {
	Name      string  `json:"name"`
	Registers int     `json:"registers"`
	HotShare  float64 `json:"hot_share"`
	Writes    float64 `json:"write_share"`
	ValueSize int     `json:"value_size"`
	// Hot, unless 0, is how many hot counters a rush has in place of ten.
	Hot int `json:"hot,omitempty"`
	// KeySize and SmallSize are the lengths of keys and of small values. The zero
	// Sizes leaves each at its shortest.
	KeySize   Sizes `json:"key_size"`
	SmallSize Sizes `json:"small_size"`
	// LargeShare is the share of operations that rewrite large values, where the workload has none of its own.
	LargeShare float64 `json:"large_share,omitempty"`
	// MoveEvery is how long moving hot registers stay hot.
	MoveEvery time.Duration `json:"-"`
	Prefix    string        `json:"prefix"`
	Seed      uint64        `json:"seed"`
	// Shared says that other generators use the same keys. It drops the checks
	// that need to know of every write, and preloading overwrites nothing.
	Shared bool `json:"shared"`
	// Part is this generator's, if others send the rest of the load.
	Part Part `json:"part,omitzero"`
	// Absent starts from registers that do not exist, in place of preloading.
	Absent bool `json:"absent"`
	// Redis spells operations as GET and INCRBY, whose replies hold no version.
	Redis bool `json:"redis"`
}

// spread is how a stream's traffic falls on its registers.
type spread uint8

const (
	uniform spread = iota
	zipf
	moving
)

// group is the registers of one kind. Its reads and its writes are each a class
// of traffic.
type group struct {
	name string
	kind kind
}

// stream is a share of the traffic, on registers of its own that are dealt to
// its groups in turn.
type stream struct {
	share  float64
	count  int
	spread spread
	groups []group
	tagged bool
	// each, unless 0, is the operations a second that each of its registers takes at any load. See Plan.mixAt.
	each float64
	// readWhole makes each read one of all the registers, which are counters. A workload has one such stream at most.
	readWhole bool
	// writesOnly sets Options.Writes aside.
	writesOnly bool
	// period is how long a moving stream stays on the same registers.
	period time.Duration
	// transient streams use a new key for each operation, and need no preloading.
	transient bool

	// inAllParts is what count was before Plan.divide.
	inAllParts int
	prefix     string
	// firstNumber is the number in the key of its first register.
	firstNumber           uint64
	firstCell, firstClass int
	zipfLow, zipfWidth    float64
}

// Plan is a workload laid out. It is immutable, and the same in every process
// that builds it from the same Options.
type Plan struct {
	Options
	// Classes names the classes of traffic, by Op.Class.
	Classes []string
	// Total is the number of registers in all streams.
	Total int
	// LargestValue is the size of the largest value, in bytes.
	LargestValue int
	streams      []stream
}

// NewPlan checks the options and lays the workload out.
func NewPlan(o Options) (*Plan, error) {
	w, err := Lookup(o.Name)
	if err != nil {
		return nil, err
	}
	if err := o.check(); err != nil {
		return nil, err
	}
	p := &Plan{Options: o, LargestValue: stampSize, streams: w.streams(o)}
	if first := p.streams[0]; o.Hot > 0 && (first.groups[0].name != "hot" || first.spread != uniform) {
		return nil, fmt.Errorf("workload %s has no --hot", o.Name)
	}
	if o.LargeShare > 0 {
		p.addLarge()
	}
	if err := p.divide(); err != nil {
		return nil, err
	}
	for i := range p.streams {
		if err := p.layOut(i); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *Plan) addLarge() {
	for i := range p.streams {
		p.streams[i].share *= 1 - p.LargeShare
	}
	p.streams = append(p.streams, large(p.Options, p.LargeShare))
	p.streams[len(p.streams)-1].writesOnly = true
}

func (o Options) check() error {
	switch {
	case o.Registers < 1 || o.Registers > maxRegisters:
		return fmt.Errorf("--registers must be from 1 to %d", maxRegisters)
	case o.Hot < 0 || o.Hot > o.Registers:
		return errors.New("--hot must be from 1 to --registers")
	case !(o.HotShare >= 0 && o.HotShare <= 1 && o.Writes >= 0 && o.Writes <= 1):
		return errors.New("--hot-share and --writes must be from 0 to 1")
	case o.ValueSize < stampSize || o.ValueSize > maxValue:
		return fmt.Errorf("--value-size must be from %d to %d", stampSize, maxValue)
	case o.KeySize != Sizes{} && !o.KeySize.within(1, maxKey):
		return fmt.Errorf("--key-size must be from 1 to %d", maxKey)
	case o.SmallSize != Sizes{} && !o.SmallSize.within(stampSize, maxValue):
		return fmt.Errorf("--small-size must be from %d to %d", stampSize, maxValue)
	case o.MoveEvery <= 0:
		return errors.New("--move-every must be positive")
	case !(o.LargeShare >= 0 && o.LargeShare < 1):
		return errors.New("--bulk must not be negative, nor need all of --rate")
	case len(o.Prefix) > maxPrefix || strings.ContainsAny(o.Prefix, "{}"):
		return fmt.Errorf("--prefix must be at most %d bytes, without braces", maxPrefix)
	case o.Shared && o.Absent:
		return errors.New("--shared needs preloading")
	}
	return nil
}

func (p *Plan) layOut(i int) error {
	s := &p.streams[i]
	s.firstCell, s.firstClass = p.Total, len(p.Classes)
	p.Total += s.count
	for _, g := range s.groups {
		if p.Redis && !portable(g.kind, p.Writes) {
			return fmt.Errorf("workload %s needs regrid: other systems run plain counters, collections, and values with --writes 0", p.Name)
		}
		if b, ok := g.kind.(blob); ok {
			p.LargestValue = max(p.LargestValue, b.sizes.Most)
		}
		p.Classes = append(p.Classes, g.name+" read", g.name+" write")
	}
	s.prefix, s.firstNumber = p.keyPrefix(i)
	// The bounds of the integral that pick inverts. The lower one gives rank 1
	// exactly its weight; rank 2 gets 2% too much, and later ranks are closer.
	const power = 1 - zipfExponent
	s.zipfLow = math.Pow(1.5, power) - power
	s.zipfWidth = math.Pow(float64(s.count)+0.5, power) - s.zipfLow
	return nil
}

// portable reports whether replies without versions are enough to check a kind. For values that takes a load of reads alone.
func portable(k kind, writes float64) bool {
	if _, isBlob := k.(blob); isBlob {
		return writes == 0
	}
	c, isCounter := k.(counter)
	_, isWindow := k.(window)
	_, isPromo := k.(promo)
	return isWindow || isPromo || c.paired || isCounter && c == counter{fields: c.fields}
}

// keyPrefix names a stream, and numbers its first key. Large streams keep their keys
// from run to run, so that repeated runs do not fill a cluster. Small ones take the
// seed, so that no result rests on one lucky placement of the hot keys.
//
// Keys of a chosen size are spelled tightly, so that they can be as short as 8 bytes.
func (p *Plan) keyPrefix(i int) (prefix string, firstNumber uint64) {
	s := &p.streams[i]
	fresh := !p.Shared && (p.Absent || s.count <= peakHotRegisters)
	if p.KeySize != (Sizes{}) && !s.tagged {
		if fresh {
			firstNumber = mix(p.Seed) >> 34
		}
		return p.Prefix + strconv.Itoa(i), firstNumber
	}
	name := p.Prefix + ":" + s.groups[0].name[:2]
	if fresh {
		name += strconv.FormatUint(mix(p.Seed)>>34, 36)
	}
	if s.tagged {
		return "{" + name + "}", 0
	}
	return name + ":", 0
}

// mixAt returns the part's streams, with their shares of a rate. Those whose registers have a rate of their own keep as
// many as fit in HotShare, the first stream's first. The stream that follows them gives up that share.
func (p *Plan) mixAt(rate float64) []stream {
	const rounding = 1.001 // so that 0.3333 is a third
	streams, taken := slices.Clone(p.streams), 0.0
	for i := range streams {
		s := &streams[i]
		if s.each == 0 {
			s.share = max(s.share-taken, 0)
			break
		}
		s.inAllParts = min(s.inAllParts, int((p.HotShare*rounding-taken)*rate/s.each))
		s.share = float64(s.inAllParts) * s.each / rate
		taken += s.share
	}
	for i := range streams {
		s := &streams[i]
		s.count = p.Part.take(s.inAllParts)
		s.share *= float64(s.count) / float64(max(s.inAllParts, 1))
	}
	return streams
}

func totalShare(streams []stream) (total float64) {
	for i := range streams {
		total += streams[i].share
	}
	return total
}

// choose draws a stream by its share.
func choose(streams []stream, rng *rand.Rand) *stream {
	u := rng.Float64() * totalShare(streams)
	for i := range streams {
		u -= streams[i].share
		if u < 0 {
			return &streams[i]
		}
	}
	return &streams[len(streams)-1]
}

// locate finds a register by its number in the whole plan.
func (p *Plan) locate(n int) (s *stream, index int) {
	i := len(p.streams) - 1
	for p.streams[i].firstCell > n {
		i--
	}
	return &p.streams[i], n - p.streams[i].firstCell
}

// pick draws one of the stream's registers.
func (s *stream) pick(rng *rand.Rand, now time.Duration) int {
	switch s.spread {
	case zipf:
		// The standard library's Zipf needs an exponent above 1.
		rank := math.Pow(s.zipfLow+rng.Float64()*s.zipfWidth, 1/(1-zipfExponent))
		return min(max(int(rank+0.5), 1), s.count) - 1
	case moving:
		return (int(now/s.period)*hotRegisters + rng.IntN(hotRegisters)) % s.count
	default:
		return rng.IntN(s.count)
	}
}
