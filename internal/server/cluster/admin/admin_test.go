package admin

import (
	"net"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// answering is a client of a node that gives each connection the next of the replies.
func answering(t *testing.T, replies ...[]byte) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for _, reply := range replies {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			if _, err := resp.NewReader(conn).Read(); err == nil {
				_, _ = conn.Write(reply) // if it fails, so does the test's call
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
