// Command etcdbridge lets `regrid bench` drive etcd. It runs on the generator's
// cores and turns counter commands into calls of etcd's own client, all sent to
// the leader. A key's version is its mod revision.
//
//	etcdbridge LISTEN ENDPOINT...
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/regrid/regrid/internal/resp"
)

const (
	// clients is the number of gRPC connections, which all callers share.
	clients      = 16
	leaderWithin = 30 * time.Second
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: etcdbridge LISTEN ENDPOINT...")
	}
	log.Fatal(run(os.Args[1], os.Args[2:]))
}

func run(addr string, endpoints []string) error {
	leader, err := findLeader(endpoints)
	if err != nil {
		return err
	}
	var pool [clients]counters
	for i := range pool {
		if pool[i].kv, err = etcd.NewFromURL(leader); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", addr)
	for i := 0; err == nil; i++ {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go serve(conn, pool[i%clients])
		}
	}
	return err
}

func findLeader(endpoints []string) (string, error) {
	client, err := etcd.NewFromURLs(endpoints)
	if err != nil {
		return "", err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), leaderWithin)
	defer cancel()
	for i := 0; ctx.Err() == nil; i++ {
		endpoint := endpoints[i%len(endpoints)]
		if status, err := client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
			return endpoint, nil
		}
		time.Sleep(20 * time.Millisecond)
	}
	return "", errors.New("etcd has no leader")
}

// serve runs one command at a time, so each caller needs a connection of its own.
func serve(conn net.Conn, c counters) {
	defer conn.Close()
	for commands := resp.NewReaderSize(conn, 256); ; {
		command, err := commands.Read()
		if err != nil {
			return
		}
		reply, err := c.execute(command.Elems)
		if err != nil {
			reply = resp.AppendError(nil, fmt.Sprint("UNKNOWN ", err))
		}
		if _, err := conn.Write(reply); err != nil {
			return
		}
	}
}
