// Package suite runs every client through the cases of clients/SPEC.md. ../run.sh gives it its flags.
//
// Each case has proxies of its own before one real cluster, and a driver makes the client's calls.
// What the client was told of register commands is then checked as a history.
package suite

import (
	"flag"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
)

var (
	server        = flag.String("server", "", "the regrid binary")
	markers       = flag.String("marker-dir", "", "for the nodes")
	driverCommand = flag.String("driver", "", "the command that starts a driver; without it, the Go client is tested")
	clientKinds   = flag.String("clients", goClient, "the driver's kinds of client, with commas between")
)

const (
	goClient = "go"
	// patience is for what must happen at all. The proxies' faults last, so a client that is wrong never gets there.
	patience = time.Minute
)

// A testCase applies to the kinds of client that match only, and do not match but.
type testCase struct {
	run       func(*scene)
	only, but string
}

// The kinds of client that lack something.
const (
	noPipelines     = "^go$"
	noSubscriptions = "^asyncio-cluster$"
)

var cases = map[string]testCase{
	"lost-reply":            {run: lostReply},
	"refusals":              {run: refusals},
	"fence":                 {run: fence},
	"own-error":             {run: ownError},
	"barred-in-doubt":       {run: barredInDoubt},
	"unfamiliar-error":      {run: unfamiliarError},
	"outage":                {run: outage},
	"unknown-ran":           {run: unknownRan},
	"unknown-never-runs":    {run: unknownNeverRuns},
	"given-id":              {run: givenID},
	"script-error-resolved": {run: scriptErrorResolved},
	"new-lanes":             {run: newLanes},
	"overtaken":             {run: overtaken, but: noPipelines},
	"late-attempt":          {run: lateAttempt, but: noPipelines},
	"reads-in-place":        {run: readsInPlace, but: noPipelines},
	"flush-in-place":        {run: flushInPlace, but: noPipelines + "|cluster"},
	"slow-network":          {run: slowNetwork},
	"closed-under-way":      {run: closedUnderWay, only: "redis-py|asyncio|ioredis$"},
	"storm":                 {run: storm},
	"wrong-clock":           {run: wrongClock},
	"balancer":              {run: balancer, but: "cluster"},
	"no-discovery":          {run: noDiscovery, but: "cluster"},
	"address-map":           {run: addressMap, only: "cluster", but: "go-redis"},
	"new-password":          {run: newPassword, but: "ioredis-cluster"},
	"other-cluster":         {run: otherCluster},
	"frozen-subscriber":     {run: frozenSubscriber, but: noSubscriptions},
	"cut-off-subscriber":    {run: cutOffSubscriber, but: noSubscriptions},
	"blind-subscriber":      {run: blindSubscriber, but: noSubscriptions},
	"key-out-of-reach":      {run: keyOutOfReach, but: noSubscriptions},
	"key-behind-a-busy-one": {run: keyBehindABusyOne, but: noSubscriptions},
	"frozen-in-turn":        {run: frozenInTurn, but: noSubscriptions},
	"key-without-majority":  {run: keyWithoutMajority, but: noSubscriptions},
	"blind-stream":          {run: blindStream, but: noSubscriptions},
	"new-key-out-of-reach":  {run: newKeyOutOfReach, but: noSubscriptions},
	"probe-refused":         {run: probeRefused, but: noSubscriptions},
	"probe-is-quiet":        {run: probeIsQuiet, but: noSubscriptions},
	"no-room-to-watch":      {run: noRoomToWatch, but: noSubscriptions},
	"many-keys":             {run: manyKeys, but: noSubscriptions},
	"frozen-wait":           {run: frozenWait},
	"lease-renews":          {run: leaseRenews},
	"lease-waits-in-line":   {run: leaseWaitsInLine},
	"line-keeps-order":      {run: lineKeepsOrder},
	"line-has-marks":        {run: lineHasMarks},
	"line-keeps-moving":     {run: lineKeepsMoving},
	"hasty-waiters":         {run: hastyWaiters},
	"waiter-gives-up":       {run: waiterGivesUp},
	"grant-under-way":       {run: grantUnderWay},
	"grant-in-doubt":        {run: grantInDoubt},
	"crowd-of-waiters":      {run: crowdOfWaiters},
	"lease-comes-late":      {run: leaseComesLate},
	"line-is-slow":          {run: lineIsSlow},
	"lease-lost":            {run: leaseLost},
}

func (c testCase) appliesTo(kind string) bool {
	return regexp.MustCompile(c.only).MatchString(kind) && (c.but == "" || !regexp.MustCompile(c.but).MatchString(kind))
}

func TestTheSpecificationListsTheCases(t *testing.T) {
	page, err := os.ReadFile("../../../clients/SPEC.md")
	must(t, err)
	var listed []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\|").FindAllSubmatch(page, -1) {
		listed = append(listed, string(row[1]))
	}
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(maps.Keys(cases))) {
		t.Errorf("it lists %v", listed)
	}
}

func TestCases(t *testing.T) {
	if *server == "" {
		t.Skip("test/clients/run.sh runs this")
	}
	flags := []string{"--require-ids", "--marker-dir", *markers}
	cluster, err := local.New(local.Options{Nodes: 3, Binary: *server, Dir: t.TempDir(), Flags: flags})
	must(t, err)
	t.Cleanup(cluster.Kill)
	must(t, cluster.Start(t.Context()))
	must(t, cluster.Init(t.Context()))
	must(t, cluster.WaitHealthy(t.Context(), patience))
	d := startDriver(t)
	for kind := range strings.SplitSeq(*clientKinds, ",") {
		for name, c := range cases {
			if !c.appliesTo(kind) {
				continue
			}
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				s := newScene(t, cluster.Addrs(), d, kind)
				c.run(s)
				s.checkHistory()
			})
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
