package resp

// wordBytes is what a string takes beside its bytes.
const wordBytes = 16

// Abridger passes over a command as a Skipper does, whatever its size, and keeps the words that may be its keys.
type Abridger struct {
	// Words has an empty one in place of each that is too long. They take Size bytes.
	Words []string
	Size  int
	// Cut is set if there was no room for the last ones.
	Cut bool

	skipper       Skipper
	longest, room int
}

// IsOversized reports whether the command at the start of buf, which Parse has refused, is large rather than malformed.
func IsOversized(buf []byte) bool { return (&Skipper{boundless: true}).Start(buf) > 0 }

// Abridge begins on the command at the start of buf, whose header is whole and announces some words. It returns the size of that.
func Abridge(buf []byte, longest, room int) (_ *Abridger, header int) {
	count, header, _ := numberLine(buf)
	return &Abridger{skipper: Skipper{args: count, boundless: true}, longest: longest, room: room}, header
}

// Active reports whether more of the command is to come.
func (a *Abridger) Active() bool { return a.skipper.Active() }

// Skip returns how much of buf belongs to the command. It leaves a part of a header or of a short word.
func (a *Abridger) Skip(buf []byte) (used int, err error) { return a.skipper.skip(buf, a.keep) }

// keep takes an argument's length, and what has come from its start on. It reports false if it needs more.
func (a *Abridger) keep(length int64, rest []byte) bool {
	if length > int64(a.longest) {
		length = 0
	}
	switch size := a.Size + wordBytes + int(length); {
	case a.Cut || size > a.room && a.Words != nil:
		a.Cut = true
	case int(length) > len(rest):
		return false
	default:
		a.Words, a.Size = append(a.Words, string(rest[:length])), size
	}
	return true
}
