package resp

import (
	"bytes"
	"math"
)

// No client sends a command beyond these, which are Redis's own limits.
const (
	maxSkippedArgs     = 1 << 20
	maxSkippedArgument = 512 << 20
)

// Skipper passes over a command that is too large to keep. Its client would take a
// closed connection for a reason to send the whole pipeline again. The zero value
// has nothing to skip.
type Skipper struct {
	// args have not begun yet, and bytes are left of the present one.
	args, bytes int64
	// boundless lifts Redis's limits.
	boundless bool
}

// Start begins on the command at the start of buf, which Parse has refused. It returns
// the size of its header, or zero if the command is malformed rather than large.
func (s *Skipper) Start(buf []byte) (size int) {
	count, size, ok := numberLine(buf)
	if Kind(buf[0]) != Array || !ok || count > maxSkippedArgs && !s.boundless {
		return 0
	}
	trial := Skipper{args: count, boundless: s.boundless}
	used, err := trial.Skip(buf[size:])
	if err != nil || count <= MaxArgs && int64(size+used)+trial.bytes <= MaxCommand {
		return 0
	}
	s.args, s.bytes = count, 0
	return size
}

// Drop is Start for a sound command of any size, of which buf has the first part. It uses all of that but a partial
// header. It returns zero for an inline command.
func (s *Skipper) Drop(buf []byte) (used int) {
	count, size, ok := numberLine(buf)
	if Kind(buf[0]) != Array || !ok || size == 0 {
		return 0
	}
	trial := Skipper{args: count}
	used, err := trial.Skip(buf[size:])
	if err != nil {
		return 0
	}
	*s = trial
	return size + used
}

// Active reports whether more of the command is to come.
func (s *Skipper) Active() bool { return s.args > 0 || s.bytes > 0 }

// Skip returns how much of buf belongs to the command. It leaves a partial header.
func (s *Skipper) Skip(buf []byte) (used int, err error) { return s.skip(buf, nil) }

// skip shows each argument to keep, if that is set, and stops before one for which it reports false.
func (s *Skipper) skip(buf []byte, keep func(length int64, rest []byte) bool) (used int, err error) {
	for s.Active() && used < len(buf) {
		if s.bytes == 0 {
			length, size, ok := numberLine(buf[used:])
			if Kind(buf[used]) != Bulk || !ok || length < 0 || length > maxSkippedArgument && !s.boundless || length > math.MaxInt64/2 {
				return used, ProtocolError("invalid bulk length")
			}
			if size == 0 || keep != nil && !keep(length, buf[used+size:]) {
				break
			}
			s.args, s.bytes, used = s.args-1, length+2, used+size
		}
		step := min(s.bytes, int64(len(buf)-used))
		s.bytes, used = s.bytes-step, used+int(step)
	}
	return used, nil
}

// MayBeNamed reports whether the arguments at the start of buf can belong to the command
// of that name. They can if the first has not come whole.
func MayBeNamed(buf []byte, name string) bool {
	first, end, err := parseArgument(buf, 0, MaxCommand)
	return err == nil && (end > len(buf) || bytes.EqualFold(first, []byte(name)))
}
