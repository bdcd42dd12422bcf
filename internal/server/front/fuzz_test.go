package front

import (
	"io"
	"net"
	"testing"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// Whatever a client sends, it gets one well-formed reply for each command.
func FuzzSession(f *testing.F) {
	for _, seed := range []string{
		"HELLO 3 AUTH default a SETNAME n\nCLIENT SETINFO lib-ver 1\nCLIENT INFO\nRESET\nQUIT\nPING\n",
		"AUTH a\nMULTI\nINCR k\nSET k 1 EX 5\nEXEC\nDISCARD\nREG.WAIT k 0 1\n",
		"AUTH a\nSCAN 0 MATCH [a-\\ COUNT 5 ENDSLOT 3\nCONFIG GET *a?\nINFO all\nREGRID status {}\nSELECT 0\n",
		"AUTH w\nCOMMAND GETKEYS EVAL return 1 k\nCOMMAND INFO get\nCLUSTER KEYSLOT a\nCLUSTER SHARDS\nSCRIPT EXISTS a\n",
		"AUTH w\nMGET a b a\nONCE a:1 DEL a b\nMSET a 1 b 2\nCOMMAND GETKEYS ONCE a:1 EXEC k 1\n",
		"AUTH promo p\nACL WHOAMI\nGET promo:1\nMULTI\nDEL k\nEXEC\nACL LIST\n",
		encode("AUTH r") + encode("ONCE a:1799152840123456 REG.ADD k 1") + "*1\r\n$5\r\nPING\r\n",
	} {
		f.Add([]byte(seed), uint16(7))
	}
	r := startRig(f, withUsers(f, promo))
	r.topology.Store(&topology.Topology{Self: 1, Nodes: scattered().Nodes, Members: scattered().Members})

	defer func() { r.t = f }()
	f.Fuzz(func(t *testing.T, input []byte, cut uint16) {
		r.t = t
		start, at := r.server.Stats(), min(int(cut), len(input))
		before, conn := start.Commands, r.dial().Conn.(*net.TCPConn)
		must(t, conn.SetLinger(0)) // or a long run uses up the ports
		_, err := conn.Write(input[:at])
		must(t, err)
		r.await("the first part", func(s stats.Stats) bool { return s.BytesRead >= start.BytesRead+uint64(at) })
		_, _ = conn.Write(input[at:]) // the session may have ended
		_ = conn.CloseWrite()
		output, err := io.ReadAll(conn)
		must(t, err)
		r.await("the session to end", func(s stats.Stats) bool { return s.Clients == 0 })
		commands, replies := r.server.Stats().Commands-before, splitReplies(t, output)
		if n := uint64(len(replies)); n != commands && (n != commands+1 || replies[commands].Kind != resp.Error) {
			t.Fatalf("%d commands got %v", commands, replies)
		}
	})
}

func splitReplies(t *testing.T, output []byte) (replies []resp.Value) {
	for len(output) > 0 {
		v, size, err := new(resp.Decoder).Decode(output)
		if size == 0 {
			t.Fatalf("%q is not a whole reply: %v", output, err)
		}
		replies, output = append(replies, v), output[size:]
	}
	return replies
}
