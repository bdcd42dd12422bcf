package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
)

func TestServicesShareACluster(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	setPromos := func(rules string) {
		writeFile(t, dir, creds.UsersFile, "user dispatch on >d ~lease:* +@all\nuser promo on "+rules+" +@all -@dangerous\n")
	}
	setPromos(">old >new ~promo:*")
	grid := found(t, local.Options{Nodes: 3, Creds: dir})
	addr := grid.Nodes[0].Addr
	expect(t, remote.Target{TLS: anonymous.TLS, User: "dispatch", Password: "d"}, addr, "SET lease:1 north", "OK")
	run := func(user, password string, args ...string) string {
		out, err := regrid(t, []string{"REGRID_USER=" + user, "REGRID_PASSWORD=" + password, "REGRID_CA=" + filepath.Join(dir, creds.CAFile), "REGRID_ADDR=" + addr}, args...)
		if err != nil {
			return out + err.Error()
		}
		return out
	}

	var password atomic.Value
	password.Store("old")
	promo, err := client.Dial(t.Context(), client.Config{
		Addrs: grid.Addrs(), TLS: anonymous.TLS, Username: "promo",
		PasswordFunc: func(context.Context) (string, error) { return password.Load().(string), nil },
	})
	must(t, err)
	defer promo.Close()
	if _, err := promo.Add(t.Context(), "lease:1", 1); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a write of another service's key: %v", err)
	}
	var adds atomic.Int64
	var callers sync.WaitGroup
	working, stop := context.WithCancel(t.Context())
	defer callers.Wait()
	defer stop()
	for range 16 {
		callers.Go(func() {
			for working.Err() == nil {
				if _, err := promo.Add(t.Context(), "promo:hot", 1); err != nil {
					t.Errorf("an add failed: %v", err)
					return
				}
				adds.Add(1)
			}
		})
	}

	eventually(t, "its own user sees the hot key", func() bool {
		others := run("dispatch", "d", "status", "--json")
		_, page := fetch(t, "https://dispatch:d@"+grid.Nodes[0].HTTPAddr+"/", anonymous.TLS, "")
		if !strings.Contains(others, `"n3"`) || !strings.Contains(page, "n3") || strings.Contains(others+page, "promo:hot") {
			t.Fatalf("another user's status:\n%s\n%s", others, page)
		}
		_, page = fetch(t, "https://promo:old@"+grid.Nodes[0].HTTPAddr+"/", anonymous.TLS, "")
		return strings.Contains(run("promo", "old", "status"), "promo:hot") && strings.Contains(page, "promo:hot")
	})
	if out := run("dispatch", "d", "export"); !strings.Contains(out, `"lease:1"`) || !strings.Contains(out, `"registers":1,`) || strings.Contains(out, "promo") {
		t.Errorf("a user's export:\n%s", out)
	}
	if out := run("dispatch", "d", "node", "remove", "n3"); !strings.Contains(out, "NOPERM") {
		t.Errorf("a user's removal of a node: %s", out)
	}

	// The client's connections have the old password. They end, and no call may fail or count twice.
	password.Store("new")
	setPromos(">new ~promo:*")
	hangUp(t, grid)
	before := adds.Load()
	eventually(t, "the adds go on", func() bool { return adds.Load() > before+100 || t.Failed() })
	stop()
	callers.Wait()
	expect(t, remote.Target{TLS: anonymous.TLS, Password: passwords.reader}, addr, "GET promo:hot", strconv.FormatInt(adds.Load(), 10))
	eventually(t, "a connection was ended", func() bool {
		return slices.ContainsFunc(grid.Nodes, func(node *local.Node) bool {
			return strings.Contains(readFile(t, "", node.LogFile), "password or rights were withdrawn")
		})
	})
}

func TestEachUserIsCountedAndKeptToItsRate(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	const others = "user dispatch on >d ~lease:* +@all\nuser ops on >o ~* +@all\n"
	writeFile(t, dir, creds.UsersFile, others+"user promo on >p rate=1 ~promo:* +@all\n")
	grid := found(t, local.Options{Nodes: 3, Creds: dir})
	as := func(user string) remote.Target {
		return remote.Target{TLS: anonymous.TLS, User: user, Password: user[:1]}
	}
	node, served := grid.Nodes[0], 0
	eventually(t, "a refusal", func() bool {
		reply := say(t, as("promo"), node.Addr, "INCR promo:n")
		if reply == strconv.Itoa(served+1) {
			served++
		} else if !strings.Contains(reply, "TRYAGAIN this user is over its rate") {
			t.Fatalf("after %d increments: %s", served, reply)
		}
		return strings.Contains(reply, "TRYAGAIN")
	})
	for range 20 {
		expect(t, as("dispatch"), node.Addr, "SET lease:1 north", "OK")
	}
	_, page := fetch(t, "https://ops:o@"+node.HTTPAddr+"/metrics", anonymous.TLS, "")
	for _, line := range []string{
		`regrid_user_operations_total{user="promo"} ` + strconv.Itoa(served), `regrid_user_refusals_total{user="promo"} 1`,
		`regrid_user_wait_seconds_count{user="dispatch"} 20`, `regrid_user_refusals_total{user="dispatch"} 0`,
		`regrid_user_reply_bytes_total{user="dispatch"} 20`,
	} {
		if !strings.Contains(page, line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
	eventually(t, "another node's status to show both", func() bool {
		say(t, as("promo"), node.Addr, "GET promo:n")
		say(t, as("dispatch"), node.Addr, "GET lease:1")
		all, own := say(t, as("ops"), grid.Nodes[1].Addr, "REGRID STATUS"), say(t, as("dispatch"), grid.Nodes[1].Addr, "REGRID STATUS")
		if strings.Contains(own, "promo") {
			t.Fatalf("one user sees another: %s", own)
		}
		return strings.Contains(all, "promo") && strings.Contains(all, "dispatch") && strings.Contains(own, "dispatch")
	})
	eventually(t, "the status page to show a user its own", func() bool {
		say(t, as("dispatch"), node.Addr, "GET lease:1")
		_, page := fetch(t, "https://dispatch:d@"+node.HTTPAddr+"/", anonymous.TLS, "")
		return strings.Contains(page, "<td>dispatch</td>") && !strings.Contains(page, "promo")
	})

	writeFile(t, dir, creds.UsersFile, others+"user promo on >p rate=1000000 ~promo:* +@all\n")
	inARow := 0
	eventually(t, "the new rate", func() bool {
		if inARow++; say(t, as("promo"), node.Addr, "GET promo:n") != strconv.Itoa(served) {
			inARow = 0
		}
		return inARow == 20
	})
}

func TestACommandMayHaveMoreKeysThanItsUsersRate(t *testing.T) {
	t.Run("across slots", func(t *testing.T) { deleteOverTheRate(t, strings.Repeat("absent ", 100)) })
	t.Run("within one", func(t *testing.T) {
		deleteOverTheRate(t, strings.Join(strings.Split("abcdefghijklmnopqrstuvwxyz ", ""), "{last} "))
	})
}

func deleteOverTheRate(t *testing.T, absent string) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user promo on >p rate=1 ~* +@all\nuser ops on >o ~* +@all\n")
	addr := found(t, local.Options{Nodes: 1, Creds: dir}).Nodes[0].Addr
	promo := remote.Target{TLS: anonymous.TLS, User: "promo", Password: "p"}
	expect(t, remote.Target{TLS: anonymous.TLS, User: "ops", Password: "o"}, addr, "SET last 1", "OK")
	if reply := say(t, promo, addr, "DEL "+absent+"last"); reply != "1" {
		t.Errorf("the delete got %s", reply)
	}
	time.Sleep(1100 * time.Millisecond) // That would pay for one command.
	if reply := say(t, promo, addr, "GET last"); !strings.Contains(reply, "over its rate") {
		t.Errorf("its keys were not counted: the next command got %s", reply)
	}
}
