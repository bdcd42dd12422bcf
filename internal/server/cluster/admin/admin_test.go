package admin

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/release"
)

// answering is a client of a node that gives each connection the next of the replies.
func answering(t *testing.T, replies ...[]byte) *Client {
	return answeringBy(t, func(string) (reply []byte) {
		if len(replies) > 0 {
			reply, replies = replies[0], replies[1:]
		}
		return reply
	})
}

// answeringBy is a client of a node that takes one call at a time, and goes by its method.
func answeringBy(t *testing.T, replyTo func(method string) []byte) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			if call, err := resp.NewReader(conn).Read(); err == nil {
				method := call.Elems[min(1, len(call.Elems)-1)]  // PING has no other word.
				_, _ = conn.Write(replyTo(string(method.Bytes))) // if it fails, so does the test's call
			}
			conn.Close()
		}
	}()
	return &Client{Target: remote.Target{Addrs: []string{listener.Addr().String()}}}
}

func TestAWaitOutlastsABusyNodeButNotARefusal(t *testing.T) {
	healthy, isHealthy := resp.AppendBulk(nil, `{"cluster":"1","healthy":true}`), func(st *status.Status) bool { return st.Healthy }
	if _, err := answering(t, resp.AppendError(nil, "ERR TRYAGAIN busy"), healthy).Await(t.Context(), isHealthy); err != nil {
		t.Errorf("after TRYAGAIN: %v", err)
	}
	_, err := answering(t, resp.AppendError(nil, "NOAUTH who?"), healthy).Await(t.Context(), isHealthy)
	if err == nil || !strings.HasPrefix(err.Error(), "NOAUTH") {
		t.Errorf("after NOAUTH: %v", err)
	}
}

func TestARescueGoesToAnUpgradedNode(t *testing.T) {
	pong, called := []byte("+PONG\r\n"), func(name string) []byte { return resp.AppendError(nil, "ERR called "+name) }
	statusOf := func(v release.Version) []byte {
		const text = `{"cluster":"1","newestProtocol":%d,"nodes":[{"name":"n2","answers":true,"newestProtocol":%d}]}`
		return resp.AppendBulk(nil, fmt.Sprintf(text, v, release.Current))
	}
	mixed := func() *Client {
		c := answering(t, pong, statusOf(release.V6), called("n1"))
		c.Target.Addrs = append(c.Target.Addrs, answering(t, pong, statusOf(release.Current), called("n2")).Target.Addrs...)
		return c
	}
	// These answer no call for a status, which a resume must not wait for.
	helloOf := func(v release.Version) []byte {
		return resp.AppendBulk(nil, fmt.Sprintf(`{"founded":true,"newestProtocol":%d}`, v))
	}
	greeting := answering(t, helloOf(release.V6), called("n1"))
	greeting.Target.Addrs = append(greeting.Target.Addrs, answering(t, helloOf(release.Current), called("n2")).Target.Addrs...)
	if _, err := greeting.Resume(t.Context(), cluster.Resumption{}, nil); !strings.Contains(fmt.Sprint(err), "called n2") {
		t.Errorf("resume: %v", err)
	}
	if _, err := mixed().Recover(t.Context(), cluster.Recovering{}, nil); !strings.Contains(fmt.Sprint(err), "called n2") {
		t.Errorf("recover: %v", err)
	}
	if _, err := mixed().Remove(t.Context(), cluster.Removal{}); !strings.Contains(fmt.Sprint(err), "called n2") {
		t.Errorf("remove: %v", err)
	}
	if _, err := mixed().findUpgraded(t.Context()); err != nil {
		t.Errorf("a setting: %v", err)
	}
	onlyOld := answering(t, statusOf(release.V6), called("n1"))
	if _, err := onlyOld.Recover(t.Context(), cluster.Recovering{}, nil); !strings.Contains(fmt.Sprint(err), "torn") {
		t.Errorf("recover with only the old node's address: %v", err)
	}
}

func TestAChangeGoesToANodeWhoseDiskWorks(t *testing.T) {
	node := func(name string, stalled bool) []string {
		st := fmt.Sprintf(`{"cluster":"1","newestProtocol":%d,"fromStalledDisk":%t}`, release.Current, stalled)
		return answering(t, []byte("+PONG\r\n"), resp.AppendBulk(nil, st), resp.AppendError(nil, "ERR called "+name)).Target.Addrs
	}
	c := &Client{Target: remote.Target{Addrs: append(node("n1", true), node("n2", false)...)}}
	if _, err := c.FinishUpgrade(t.Context()); !strings.Contains(fmt.Sprint(err), "called n2") {
		t.Error(err)
	}
}
