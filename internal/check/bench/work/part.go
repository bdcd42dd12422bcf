package work

import (
	"errors"
	"fmt"
)

const maxParts = 1000

// Part is one generator's among several that make one load. Each register belongs to one part, which sends
// all of its traffic, so that every check holds. Each part has a Zipf law of its own. The zero Part is the whole.
type Part struct {
	// Number is from 1 to Of.
	Number, Of int
}

// UnmarshalText reads a part such as 2/5.
func (p *Part) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &p.Number, &p.Of); err != nil || p.Number < 1 || p.Number > p.Of || p.Of > maxParts {
		return fmt.Errorf("%q is not a part such as 2/5, of at most %d", text, maxParts)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (p Part) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d/%d", p.Number, p.Of), nil }

// take returns how many of a stream's registers are the part's.
func (p Part) take(registers int) int {
	if p.Of == 0 {
		return registers
	}
	return (registers + p.Of - p.Number) / p.Of
}

// divide leaves the plan with its part's registers, under keys of their own.
func (p *Plan) divide() error {
	own := 0
	for i := range p.streams {
		s := &p.streams[i]
		if p.Part.Of > 0 && (s.transient || s.tagged || s.readWhole || s.spread == moving) {
			return fmt.Errorf("workload %s cannot be divided by --part", p.Name)
		}
		s.inAllParts, s.count = s.count, p.Part.take(s.count)
		if s.share > 0 {
			own += s.count
		}
	}
	if p.Part.Of == 0 {
		return nil
	}
	if own == 0 {
		return errors.New("--part has no registers: the workload has fewer than there are parts")
	}
	p.Prefix = fmt.Sprintf("%s%d-", p.Prefix, p.Part.Number)
	return nil
}
