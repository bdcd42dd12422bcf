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
	inBatches     = flag.Bool("batches", false, "the Go client sends each pipeline as a Batch")
	byDatagram    = flag.Bool("datagrams", false, "only the cases that need no script run, with lone calls as datagrams")
	clientKinds   = flag.String("clients", goClient, "the driver's kinds of client, with commas between")
)

const (
	goClient = "go"
	// patience is for what must happen at all. The proxies' faults last, so a client that is wrong never gets there.
	patience = time.Minute
)

// A testCase applies to every kind of client, but those that match lacking: they have no call for what it does.
type testCase struct {
	run     func(*scene)
	lacking string
}

const (
	noSubscriptions = "^asyncio-cluster$"
	noMap           = "^(go|redis-py|asyncio)$"
	noWalks         = "^go$"
	noSavedReads    = "^go$"
	noReconnect     = "^go"
	noUnknownNames  = "^(redis-py|asyncio)-cluster$"
	noBareMulti     = "^go$|cluster|^redis-py|^asyncio"
	onlyGoRedis     = "^(go$|redis-py|asyncio|ioredis|node-redis)"
	noDatagrams     = "^(redis-py|asyncio|ioredis|node-redis)"
	// samePlanner leaves one client of each language, for a long case on what they all share. The Go client has no pipeline.
	samePlanner = "^go|cluster|^agent-|^asyncio|^node-redis"
	// noHalfClose is for the clients whose close either ends every call at once, or waits for them all.
	noHalfClose = "^go|^agent|^node-redis"
	// noList is for the clients on the Go client's engine, which follow the routes instead.
	noList = "^go|^agent"
	// noPool is for the libraries that share one connection, on which a refused WATCH lasts until EXEC or UNWATCH.
	noPool = "^ioredis|^node-redis"
)

var cases = map[string]testCase{
	"lost-reply":            {run: lostReply},
	"lost-pop":              {run: lostPop},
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
	"overtaken":             {run: overtaken},
	"every-mix":             {run: everyMix, lacking: samePlanner},
	"late-attempt":          {run: lateAttempt},
	"reads-in-place":        {run: readsInPlace},
	"several-keys":          {run: severalKeys},
	"delete-in-part":        {run: deleteInPart},
	"delete-meets-old-node": {run: deleteMeetsAnOldNode},
	"several-keys-in-place": {run: severalKeysInPlace},
	"atomic-in-place":       {run: atomicInPlace},
	"lease-in-place":        {run: leaseInPlace},
	"new-command":           {run: newCommand, lacking: noWalks},
	"keyless-in-place":      {run: keylessInPlace},
	"unknown-keys":          {run: unknownKeys, lacking: noUnknownNames},
	"new-release":           {run: newRelease},
	"read-only-first-key":   {run: readOnlyFirstKey},
	"read-only-first-step":  {run: readOnlyFirstStep, lacking: noBareMulti},
	"slow-upload-of-words":  {run: slowUploadOfWords},
	"own-login":             {run: ownLogin},
	"listing-before-pong":   {run: listingBeforePong, lacking: noSubscriptions},
	"prefix-out-of-reach":   {run: prefixOutOfReach, lacking: noSubscriptions},
	"prefix-in-an-outage":   {run: prefixInAnOutage, lacking: noSubscriptions},
	"overdue-in-prefix":     {run: prefixWithAnOverdueKey, lacking: noSubscriptions},
	"endless-listing":       {run: endlessListing, lacking: noSubscriptions},
	"refused-pattern":       {run: refusedPattern, lacking: noSubscriptions},
	"no-room-for-pattern":   {run: noRoomForPattern, lacking: noSubscriptions},
	"withdrawn-pattern":     {run: withdrawnPattern, lacking: noSubscriptions},
	"given-id-reused":       {run: givenIDReused},
	"reads-at-a-limit":      {run: readsAtALimit},
	"read-before-a-doubt":   {run: readBeforeADoubt},
	"reads-between-deletes": {run: readsBetweenDeletes},
	"reads-at-a-rate":       {run: readsAtARate},
	"read-lost-at-a-limit":  {run: readLostAtALimit},
	"read-outlasted":        {run: readOutlasted, lacking: noSavedReads},
	"read-given-up":         {run: readGivenUp, lacking: noSavedReads},
	"read-in-another-batch": {run: readInAnotherBatch},
	"reads-without-chains":  {run: readsWithoutChains},
	"chain-of-two-keys":     {run: chainOfTwoKeys, lacking: noSavedReads},
	"writes-that-tell":      {run: writesThatTell},
	"telling-transaction":   {run: transactionThatTells, lacking: noBareMulti},
	"teller-given-up":       {run: tellerGivenUp},
	"tellers-go-together":   {run: tellersGoTogether, lacking: noSavedReads},
	"script-that-roams":     {run: scriptThatRoams},
	"settled-scripts":       {run: settledScriptsGoTogether, lacking: noSavedReads},
	"script-of-two-minds":   {run: oneScriptPeeksAndDeletes},
	"like-transactions":     {run: likeTransactions, lacking: noBareMulti},
	"chains-resume":         {run: chainsResume, lacking: noSavedReads},
	"too-large-to-tell":     {run: tooLargeToTell},
	"any-error-bars":        {run: anyErrorBars},
	"ordinary-errors":       {run: ordinaryErrorsBarNothing},
	"ordinary-after-watch":  {run: ordinaryErrorsAbortNothing, lacking: noBareMulti},
	"errors-of-the-data":    {run: errorsOfTheData},
	"rename-onto-unread":    {run: renameOntoUnread},
	"unknown-read":          {run: unknownRead, lacking: noUnknownNames},
	"flush-behind-unread":   {run: flushBehindUnread, lacking: noWalks + "|cluster"},
	"roamer-too-large":      {run: roamersTooLargeToTell},
	"script-missing":        {run: scriptMissingForAll},
	"read-before-a-stop":    {run: readBeforeAStop},
	"pairs-go-together":     {run: pairsGoTogether, lacking: noSavedReads},
	"long-alternation":      {run: longAlternation},
	"steady-replies":        {run: steadyReplies},
	"read-only-and-cut":     {run: readOnlyFirstKeyCut},
	"lost-status":           {run: lostStatus, lacking: noWalks + "|" + noUnknownNames},
	"waiter-is-timed":       {run: waiterIsTimed},
	"digests-only":          {run: digestsOnly},
	"grant-after-a-pause":   {run: grantAfterAPause},
	"several-guards":        {run: severalGuards, lacking: noBareMulti},
	"flush-once":            {run: flushOnce, lacking: noWalks},
	"frozen-walk":           {run: frozenWalk, lacking: noWalks},
	"lost-count":            {run: lostCount, lacking: noWalks},
	"count-lost-twice":      {run: countLostTwice, lacking: noWalks},
	"long-count":            {run: longCount, lacking: noWalks},
	"large-reads":           {run: largeReads},
	"replaced-document":     {run: replacedDocument, lacking: noSavedReads},
	"full-node":             {run: fullNode},
	"hiccup":                {run: hiccup},
	"lost-guard":            {run: lostGuard},
	"refused-watch":         {run: refusedWatch, lacking: noPool},
	"any-spelling":          {run: anySpelling},
	"given-ids-stay-open":   {run: givenIDsStayOpen},
	"duplicate":             {run: duplicate},
	"retired-password":      {run: retiredPassword},
	"slow-start":            {run: slowStart},
	"slow-key":              {run: slowKey},
	"slow-network":          {run: slowNetwork},
	"closed-under-way":      {run: closedUnderWay, lacking: noReconnect},
	"storm":                 {run: storm},
	"storm-of-datagrams":    {run: stormOfDatagrams, lacking: noDatagrams},
	"slow-datagrams":        {run: slowDatagrams, lacking: noDatagrams},
	"wrong-clock":           {run: wrongClock},
	"balancer":              {run: balancer},
	"wide-balancer":         {run: wideBalancer},
	"hasty-caller":          {run: hastyCaller},
	"hasty-caller-cut-off":  {run: hastyCallerCutOff},
	"way-home":              {run: wayHome},
	"named-home":            {run: namedHome},
	"dead-neighbours":       {run: deadNeighbours},
	"forwarded-neighbours":  {run: forwardedNeighbours},
	"silent-neighbours":     {run: silentNeighbours},
	"slower-upload":         {run: slowerUpload},
	"slow-upload":           {run: slowUpload},
	"foreign-script":        {run: foreignScript, lacking: noWalks},
	"given-id-unconnected":  {run: givenIDUnconnected},
	"failure-is-final":      {run: failureIsFinal},
	"given-id-barred":       {run: givenIDBarred},
	"given-id-comes-back":   {run: givenIDComesBack},
	"given-id-script":       {run: givenIDScript, lacking: noWalks},
	"dead-socket":           {run: deadSocket},
	"no-discovery":          {run: noDiscovery},
	"moved-nodes":           {run: movedNodes, lacking: noList},
	"moved-subscriber":      {run: movedSubscriber, lacking: noList + "|" + noSubscriptions},
	"address-map":           {run: addressMap, lacking: noMap},
	"new-password":          {run: newPassword},
	"late-password":         {run: latePassword, lacking: onlyGoRedis},
	"gained-password":       {run: gainedPassword},
	"other-cluster":         {run: otherCluster},
	"other-cluster-locked":  {run: otherClusterLocked},
	"channel-resumes":       {run: channelResumes, lacking: noSubscriptions},
	"channel-has-a-gap":     {run: channelHasAGap, lacking: noSubscriptions},
	"frozen-subscriber":     {run: frozenSubscriber, lacking: noSubscriptions},
	"cut-off-subscriber":    {run: cutOffSubscriber, lacking: noSubscriptions},
	"frozen-follower":       {run: frozenFollower, lacking: noSubscriptions},
	"cut-off-follower":      {run: cutOffFollower, lacking: noSubscriptions},
	"killed-follower":       {run: killedFollower, lacking: noSubscriptions},
	"reconnected-follower":  {run: reconnectedFollower, lacking: "^go$|" + noSubscriptions},
	"slow-states":           {run: slowStates, lacking: noSubscriptions},
	"blind-subscriber":      {run: blindSubscriber, lacking: noSubscriptions},
	"key-out-of-reach":      {run: keyOutOfReach, lacking: noSubscriptions},
	"key-behind-a-busy-one": {run: keyBehindABusyOne, lacking: noSubscriptions},
	"frozen-in-turn":        {run: frozenInTurn, lacking: noSubscriptions},
	"key-without-majority":  {run: keyWithoutMajority, lacking: noSubscriptions},
	"blind-stream":          {run: blindStream, lacking: noSubscriptions},
	"new-key-out-of-reach":  {run: newKeyOutOfReach, lacking: noSubscriptions},
	"probe-refused":         {run: probeRefused, lacking: noSubscriptions},
	"probe-is-quiet":        {run: probeIsQuiet, lacking: noSubscriptions},
	"no-room-to-watch":      {run: noRoomToWatch, lacking: noSubscriptions},
	"many-keys":             {run: manyKeys, lacking: noSubscriptions},
	"frozen-command-wait":   {run: frozenCommandWait, lacking: noWalks},
	"frozen-pop":            {run: frozenPop, lacking: noWalks},
	"lost-blocking-pop":     {run: lostBlockingPop, lacking: noWalks},
	"pop-after-close":       {run: popAfterClose, lacking: noHalfClose},
	"pop-times-out":         {run: popTimesOut, lacking: noWalks},
	"wait-beside-a-lease":   {run: waitBesideALease},
	"frozen-wait":           {run: frozenWait},
	"lease-renews":          {run: leaseRenews},
	"lease-waits-in-line":   {run: leaseWaitsInLine},
	"line-keeps-order":      {run: lineKeepsOrder},
	"no-line":               {run: noLine},
	"line-keeps-moving":     {run: lineKeepsMoving},
	"join-under-way":        {run: joinUnderWay},
	"passed-waiter-returns": {run: passedWaiterReturns},
	"join-refused":          {run: joinRefused},
	"join-in-doubt":         {run: joinInDoubt},
	"dead-returner":         {run: deadReturner},
	"hasty-waiters":         {run: hastyWaiters},
	"waiter-gives-up":       {run: waiterGivesUp},
	"grant-under-way":       {run: grantUnderWay},
	"grant-in-doubt":        {run: grantInDoubt},
	"crowd-of-waiters":      {run: crowdOfWaiters},
	"lease-comes-late":      {run: leaseComesLate},
	"lease-too-short":       {run: leaseTooShort},
	"lease-lost":            {run: leaseLost},
}

// unscripted are the cases that act on no command of a connection, and so hold by datagram too.
var unscripted = strings.Fields(`script-error-resolved too-large-to-tell errors-of-the-data unknown-read roamer-too-large long-alternation
	lost-guard slow-start wait-beside-a-lease lease-waits-in-line line-keeps-moving passed-waiter-returns dead-returner
	hasty-waiters waiter-gives-up crowd-of-waiters lease-lost`)

func (c testCase) appliesTo(kind string) bool {
	return c.lacking == "" || !regexp.MustCompile(c.lacking).MatchString(kind)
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
			if !c.appliesTo(kind) || *byDatagram && !slices.Contains(unscripted, name) {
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
