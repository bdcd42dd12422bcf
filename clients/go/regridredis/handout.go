package regridredis

import "time"

// channelPatience is for how long go-redis's Channel waits by default for room, before it drops a message.
const channelPatience = time.Minute

// handout is the one reply that a subscriber is being given. If Channel asks for the next only after
// channelPatience, it has dropped this one, which may be a key's last state. So it gets it again.
type handout struct {
	reply   string
	given   int
	givenAt time.Time
}

func (h *handout) remains() bool {
	if h.reply != "" && h.given == len(h.reply) {
		if h.given = 0; time.Since(h.givenAt) < channelPatience || !withinChannel() {
			h.reply = ""
		}
	}
	return h.reply != ""
}

func (h *handout) read(p []byte) int {
	n := copy(p, h.reply[h.given:])
	h.given, h.givenAt = h.given+n, time.Now()
	return n
}
