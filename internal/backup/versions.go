package backup

import (
	"context"
	"fmt"
	"time"
)

// No file knows of the imports that followed it. So versions after an import follow a line that
// rises with the clock, faster than any register can: floorRate for each millisecond since the start of 2027.
// Unasked, no import leaves that line, or the next one could not know how high to start.
const floorRate, floorEpoch = 1 << 12, 1798761600000

// maxFloor leaves room for the next backup, whatever the date is, or the operator asks for.
const maxFloor = maxVersion - 1<<49

// All times here are Unix milliseconds.
func byClock(at int64) int64 { return min((max(at, floorEpoch)-floorEpoch)*floorRate, maxFloor) }

// NeedsAfter reports whether the file's versions are ahead of the clock at that time.
func (c Contents) NeedsAfter(at int64) bool { return c.HighestVersion >= byClock(at) }

// floorAbove returns the version from which keys count after an import.
func floorAbove(highest, now int64) int64 { return max(byClock(now), highest+floorMargin) }

// due returns the time from which the line is a margin above a version that it has passed. Only just
// after an earlier import is that still to come.
func due(highest int64) int64 { return floorEpoch + (highest+floorMargin)/floorRate }

// highest returns the version that the import must stay above. It fails if only the operator can know.
func (im *importer) highest(now int64) (int64, error) {
	highest, after := im.contents.HighestVersion, im.options.After
	if after != nil {
		return max(highest, *after), within("--after", *after, 0, maxFloor)
	}
	if im.contents.NeedsAfter(now) {
		return 0, fmt.Errorf("the file has version %d, and the cluster's clock orders imports only up to %d, so fencing tokens could fall; "+
			"check that clock, or give --after the number that the last import printed, or 0 if there has been none", highest, byClock(now))
	}
	return highest, nil
}

// The line orders imports only if their clocks are right, so the importing machine's is a second witness. An import
// waits out a difference of up to maxSkew. Beyond that nobody knows which is wrong, and the operator must carry the floor over.
const maxSkew = time.Minute

func (im *importer) localTime() int64 {
	if im.options.Clock == nil {
		return time.Now().UnixMilli()
	}
	return im.options.Clock().UnixMilli()
}

// catchUp returns the cluster's time once that has reached this machine's, since an earlier import may have gone by the right one.
func (im *importer) catchUp(ctx context.Context, now, local int64) (int64, error) {
	switch lag := time.Duration(local-now) * time.Millisecond; {
	case lag <= 0:
		return now, nil
	case lag <= maxSkew:
		return local, im.awaitTime(ctx, "the cluster's clock is behind this machine's", local)
	case im.options.After == nil:
		return 0, fmt.Errorf("the cluster's clock is %v behind this machine's, so fencing tokens could fall; "+
			"correct the wrong one, or give --after the highest token that was seen", lag.Round(time.Second))
	}
	return now, nil
}
