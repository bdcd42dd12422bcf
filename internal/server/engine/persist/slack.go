package persist

const (
	// slackPerRecord is about one and a half small records.
	slackPerRecord = 96
	// smallState is the most of a new state that counts as small.
	smallState = 256
	// fullRate is how many times its new bytes a commit carries while the disk is full.
	// That shrinks what is kept to little more than what is live.
	fullRate = 8
)

// slack is what the window may take beyond twice the live data, and how that is spent on carrying less.
//
// While the new states are small, the watermark lags by it, and most registers that are in use are
// then skipped. But large states would cover that distance before any small one was written again. So
// their share of the slack makes the turns slower instead. Either way the window has the same size.
// journal/carry.md has the figures.
type slack struct {
	// large is the part of the new bytes that were of large states, over about the last window.
	large float64
}

func slackOf(total holdings) int64 { return total.records * slackPerRecord }

// note takes in a commit's new bytes, and how many states they were.
func (s *slack) note(fresh, states int, total holdings) {
	if fresh > 0 {
		share := max(1-float64(states*smallState)/float64(fresh), 0)
		weight := float64(fresh) / float64(int64(fresh)+total.size()+slackOf(total))
		s.large += float64((share - s.large) * weight) // The conversion keeps every machine's rounding alike.
	}
}

// lag is how far the watermark stays behind the end of the file.
func (s *slack) lag(total holdings, full bool) int64 {
	if full {
		return 0
	}
	return slackOf(total) - s.forRate(total)
}

// rate is how many bytes are carried for each new one.
func (s *slack) rate(total holdings, full bool) float64 {
	if full {
		return fullRate
	}
	live := total.size() + 1
	return float64(live) / float64(live+s.forRate(total))
}

func (s *slack) forRate(total holdings) int64 { return int64(s.large * float64(slackOf(total))) }
