package front

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/resp"
)

func TestAnOversizedCommandLeavesItsPipelineWhole(t *testing.T) {
	c := startGuardRig(t, Config{}).dial()
	many := slices.Repeat([]string{"k"}, 100_000)
	for _, command := range [][]string{
		{"SET", "k", strings.Repeat("PING\r\n", 1<<20), "NX"},
		append([]string{"DEL"}, many...),
	} {
		c.sendRaw("ECHO before\r\n" + string(resp.AppendCommand(nil, command...)) + "ECHO after\r\n")
		c.expect(`"before"`, "-ERR Protocol error: invalid ...", `"after"`)
		c.converse("MULTI -> OK")
		c.sendRaw(string(resp.AppendCommand(nil, command...)))
		c.expect("-ERR Protocol error: invalid ...")
		c.converse("EXEC -> -EXECABORT ...")
	}
	c.sendRaw(string(resp.AppendCommand(nil, append([]string{"WATCH"}, many...)...)))
	c.expect("-ERR Protocol error: invalid ...")
	c.converse(transactionOnK[1:] + "-EXECABORT ...")
}
