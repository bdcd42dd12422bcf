package front

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/regrid/regrid/internal/command"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
)

// BenchmarkFormats decodes one quota write in three wire formats.
func BenchmarkFormats(b *testing.B) {
	text := []byte(encode("ONCE pay-7f3a:1799152840123456 REG.ADD promo:1234567 1 MAX 1000000"))
	var parser resp.Parser
	var parsed command.Parsed
	parse := func() {
		args, _, _ := parser.Parse(text)
		parsed, _ = command.Lookup(args[0]).Parse(args, parsed.Op[:0], nil)
	}
	parse()
	const body = `{"id":"pay-7f3a:1799152840123456","delta":1,"max":1000000}`
	post := fmt.Appendf(nil, "POST /add/promo:1234567 HTTP/1.1\r\nHost: n1\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	source, reader := bytes.NewReader(nil), bufio.NewReader(nil)
	measure := func(name string, size int, decode func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				decode()
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
	measure("resp", len(text), parse)
	measure("binary", len(parsed.Op)+len(parsed.Key)+2, func() { new(op.Op).Decode(parsed.Op) })
	measure("http", len(post), func() {
		source.Reset(post)
		reader.Reset(source)
		req, _ := http.ReadRequest(reader)
		data, _ := io.ReadAll(req.Body)
		must(b, json.Unmarshal(data, new(struct {
			ID         string
			Delta, Max int64
		})))
	})
}
