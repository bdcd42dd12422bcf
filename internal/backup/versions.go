package backup

import "cmp"

// No file knows of the imports that followed it. So versions after an import follow a line that
// rises with the clock, faster than any register can: floorRate for each millisecond since the start of 2027.
const floorRate, floorEpoch = 1 << 12, 1798761600000

// All times here are Unix milliseconds.
func byClock(at int64) int64 { return (max(at, floorEpoch) - floorEpoch) * floorRate }

// belowClock is false only if versions were forced, or a clock was wrong.
func (c Contents) belowClock(now int64) bool {
	return c.HighestVersion < byClock(min(cmp.Or(c.LatestID, c.Started, now), now))
}

// due returns the time from which the line is a margin above the file's versions. Only just after
// an earlier import is that still to come. A floor above the line could be above that of the next import.
func (c Contents) due(now int64) int64 {
	if !c.belowClock(now) {
		return 0
	}
	return floorEpoch + (c.HighestVersion+floorMargin)/floorRate
}

// floor returns the version from which keys count after an import. For a file that is ahead of the line,
// the line starts at its versions. Its date must not count, or an older file would get the higher floor.
func (c Contents) floor(now int64) int64 {
	least, floor := c.HighestVersion+floorMargin, byClock(now)
	if !c.belowClock(now) {
		floor += least
	}
	// Whatever the date, there must be room for the next backup.
	return min(max(floor, least), least+(maxVersion-c.HighestVersion)/2)
}

// fence returns a version that this import's floor reaches, and that of any later one too, in case this one is cut short.
func (c Contents) fence(now int64) int64 { return min(c.floor(now), byClock(now)) }
