// Package incarnation makes and reads the numbers that a node draws whenever it may have forgotten something.
package incarnation

// A disk keeps the upper bits of its incarnation through reboots. They are its line. A file that
// is known to be a copy, or to have lost something, starts another. So a header that names a node
// in one line shows that a disk of any other has been replaced, however often either has rebooted.
const freshBits = 40

// Line tells a disk from those that it has replaced, or that have replaced it.
type Line uint32

// LineOf returns an incarnation's line.
func LineOf(incarnation uint64) Line { return Line(incarnation >> freshBits) }

// After returns an incarnation in the line of an earlier one, or in a new line after zero. It is never zero.
func After(earlier, random uint64) uint64 {
	if earlier != 0 {
		random = earlier>>freshBits<<freshBits | random&(1<<freshBits-1)
	}
	return max(random, 1)
}
