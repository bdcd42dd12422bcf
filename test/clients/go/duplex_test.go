package clients

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

// This plays go-redis's full duplex on the connection itself: callers write while older commands still wait.
func TestAFailureStopsNoCommandThatIsWrittenAfterItsReport(t *testing.T) {
	c, taker := regridredis.New(redis.NewClient, &redis.Options{Addr: addr("OPEN_PORT")}), new(connTaker)
	defer c.Close()
	c.AddHook(taker)
	key := rand.Text()
	expect(t, c.Set(t.Context(), key, 10, 0), "OK")
	defer taker.conn.Close()
	replies := bufio.NewReader(taker.conn)
	write := func(words ...string) {
		command := fmt.Sprintf("*%d\r\n", len(words))
		for _, word := range words {
			command += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
		}
		_, err := io.WriteString(taker.conn, command)
		must(t, err)
	}
	read := func(want string) {
		t.Helper()
		if got, err := replies.ReadString('\n'); !strings.HasPrefix(got, want) {
			t.Fatalf("got %q, %v, want %s", got, err, want)
		}
	}

	write("EVALSHA", strings.Repeat("0", 40), "1", key)
	write("SET", key+":filler", strings.Repeat("x", 128<<10)) // It takes a batch of its own.
	write("INCR", key)
	read("-NOSCRIPT")
	write("DECR", key) // It is unlike both the script and the INCR that the script stops.
	read("+OK")
	read("-ERR TRYAGAIN an earlier command")
	read(":9\r")
}
