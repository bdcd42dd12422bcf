package admin

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

func TestARemovalIsNotEndedByAMapFromBeforeTheNodeJoined(t *testing.T) {
	without := func(revision int) []byte {
		return resp.AppendBulk(nil, fmt.Sprintf(`{"cluster":"1","newestProtocol":%d,"mapRevision":%d}`, release.Current, revision))
	}
	with := func(revision int, state string) []byte {
		const text = `{"cluster":"1","newestProtocol":%d,"mapRevision":%d,"nodes":[{"id":%q,"state":%q}]}`
		return resp.AppendBulk(nil, fmt.Sprintf(text, release.Current, revision, clustermap.FormatID(uint64(4)), state))
	}
	pong, ids, askedAgain := []byte("+PONG\r\n"), resp.AppendBulk(nil, "[4]"), resp.AppendError(nil, "NOAUTH asked again")
	remove := func(c *Client) error {
		c.Progress = io.Discard
		_, err := c.Remove(t.Context(), cluster.Removal{Name: "n4"})
		return err
	}
	if err := remove(answering(t, with(2, "up"), ids, without(1), askedAgain)); !strings.Contains(fmt.Sprint(err), "asked again") {
		t.Errorf("after an old map it gives %v, and does not wait", err)
	}
	for _, old := range [][]byte{without(1), with(1, "joining")} {
		if err := remove(answering(t, old, ids, without(1))); !strings.Contains(fmt.Sprint(err), "keep its disk") {
			t.Errorf("with only old maps it gives %v", err)
		}
		if err := remove(answering(t, old, ids, with(3, "leaving"), without(1), askedAgain)); !strings.Contains(fmt.Sprint(err), "asked again") {
			t.Errorf("with an old map before and after the call it gives %v, and does not wait", err)
		}
	}
	c := answering(t, pong, with(2, "up"), ids, pong, without(1), askedAgain)
	c.Target.Addrs = append(c.Target.Addrs, answering(t, pong, without(4)).Target.Addrs...)
	if err := remove(c); err != nil {
		t.Errorf("with a newer map at the next address it gives %v", err)
	}
}

func TestResumeAsksAgainOnlyIfItHasRestartedNothing(t *testing.T) {
	const nothing, all = `{}`, `{"resumed":"0-16383"}`
	for name, c := range map[string]struct {
		// answers are to the calls that must come. The last leaves the slots serving, or not.
		answers []string
		serves  bool
		resumed int
	}{
		"too early":              {[]string{nothing, all}, true, engine.Slots},
		"without a majority":     {[]string{nothing, nothing}, false, 0},
		"with some slots left":   {[]string{`{"resumed":"7"}`}, false, 1},
		"when all serve already": {[]string{nothing}, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Int64
			client := answeringBy(t, func(method string) []byte {
				reply := `{"cluster":"1","slots":{"ownerless":"0-6"}}`
				switch {
				case method == string(cluster.HelloCall):
					reply = `{"founded":true}`
				case method == string(cluster.ResumeCall):
					reply = c.answers[min(int(asked.Add(1)), len(c.answers))-1]
				case c.serves && int(asked.Load()) == len(c.answers):
					reply = `{"cluster":"1","slots":{"serving":16384}}`
				}
				return resp.AppendBulk(nil, reply)
			})
			var reported []int
			stuck, err := client.Resume(t.Context(), cluster.Resumption{}, func(r cluster.Recovery) { reported = append(reported, r.Resumed.Len()) })
			if err != nil || (stuck == nil) != c.serves {
				t.Errorf("it ends with %v, and is stuck: %v", err, stuck != nil)
			}
			if int(asked.Load()) != len(c.answers) || !slices.Equal(reported, []int{c.resumed}) {
				t.Errorf("it has asked %d times, and reported %v slots", asked.Load(), reported)
			}
		})
	}
}
