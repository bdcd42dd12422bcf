package main

import "testing"

func TestClusterPortFollowsTheClientPort(t *testing.T) {
	for _, c := range []struct {
		flags          portFlags
		listen, dialed string
	}{
		{portFlags{Listen: "127.0.0.1:7400"}, "127.0.0.1:10400", "127.0.0.1:10400"},
		{portFlags{Listen: ":7400", Advertise: "n1:7400"}, ":10400", "n1:10400"},
		{portFlags{Listen: ":7400", Advertise: "n1:7400", ClusterListen: ":7500"}, ":7500", "n1:7500"},
		{portFlags{Listen: ":7400", Advertise: "nat:7001", ClusterAdvertise: "nat:7101"}, ":10400", "nat:7101"},
		{portFlags{Listen: ":7400", Advertise: "nat:7001"}, "", ""},
		{portFlags{Listen: ":65000"}, "", ""},
	} {
		ports, err := c.flags.resolve(true)
		if err != nil {
			t.Fatal(err)
		}
		if p := ports.cluster; p.text != c.listen || p.addr != nil && p.advertised(nil) != c.dialed {
			t.Errorf("%+v: got %+v", c.flags, p)
		}
	}
}

func TestAdvertisedAddress(t *testing.T) {
	for _, c := range []struct {
		flags portFlags
		want  string
	}{
		{portFlags{Listen: "localhost:7400"}, "localhost:7400"},
		{portFlags{Listen: "[::1]:7400"}, "[::1]:7400"},
		{portFlags{Listen: ":7400", Advertise: "n1.example.com:7000"}, "n1.example.com:7000"},
		{portFlags{Listen: "0.0.0.0:7400", Join: []string{"127.0.0.1:8400"}}, "127.0.0.1:7400"},
		{portFlags{Listen: ":7400"}, hostname() + ":7400"},
	} {
		c.flags.PeerListen = "127.0.0.1:8400"
		ports, err := c.flags.resolve(true)
		if err != nil {
			t.Fatal(err)
		}
		if got := ports.clients.advertised(c.flags.Join); got != c.want {
			t.Errorf("%+v: got %s, want %s", c.flags, got, c.want)
		}
	}
}
