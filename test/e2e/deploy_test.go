package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/release"
)

// manifests renders the chart. test/containers has it on a real control plane.
func manifests(t *testing.T) string {
	need.Program(t, "helm")
	out, err := exec.CommandContext(t.Context(), "helm", "template", "../../deploy/helm", "--set", "image=regrid").Output()
	must(t, err)
	return string(out)
}

func TestTheChartIsOfThisRelease(t *testing.T) {
	if chart := readFile(t, "../../deploy/helm", "Chart.yaml"); strings.Count(chart, "ersion: "+release.Name+"\n") != 2 {
		t.Errorf("the release is %s, but the chart says:\n%s", release.Name, chart)
	}
}

// An upgrade by Helm 3 or kubectl apply would put such an entry in the place of the one for TCP, and could not be rolled back.
func TestTheChartLetsDatagramsReachThePodsWithoutAnEntryForUDP(t *testing.T) {
	chart := manifests(t)
	direct := strings.Contains(chart, "name: regrid-nodes\nspec:\n  clusterIP: None") && regexp.MustCompile(`REGRID_ADVERTISE, .*\.regrid-nodes\.`).MatchString(chart)
	if !direct || strings.Contains(chart, "protocol: UDP") {
		t.Errorf("the nodes advertise no address of their own, or a port is listed for UDP:\n%s", chart)
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	need.Program(t, "systemd-analyze")
	dir := t.TempDir()
	for _, unit := range []string{"regrid.service", "regrid-backup.service", "regrid-agent.service"} {
		writeFile(t, dir, unit, strings.ReplaceAll(readFile(t, "../../deploy", unit), "/usr/local/bin/regrid", binary))
		// It only warns of a setting that it does not know, and may warn of this machine's own units too.
		if out, err := exec.CommandContext(t.Context(), "systemd-analyze", "verify", filepath.Join(dir, unit)).CombinedOutput(); err != nil || strings.Contains(string(out), unit) {
			t.Errorf("%s: %v\n%s", unit, err, out)
		}
	}
}

// systemd puts a dynamic user's folder below /run/private if it is to outlast a restart.
func TestTheAgentsClientsCanReachTheFolderOfItsUnit(t *testing.T) {
	unit := readFile(t, "../../deploy", "regrid-agent.service")
	user := regexp.MustCompile(`(?m)^User=(.*)`).FindStringSubmatch(unit)
	if strings.Contains(unit, "DynamicUser") || user == nil || !strings.Contains(unit, "useradd --system --no-create-home "+user[1]+"\n") {
		t.Error("the unit needs a user that its comment makes")
	}
}

// The unit's settings and the file that its comment makes are used as they stand, but for their paths and addresses.
func TestTheAgentsUnitServesASecuredCluster(t *testing.T) {
	t.Parallel()
	dir, _, _ := makeCreds(t)
	grid, run := found(t, local.Options{Nodes: 1, Creds: dir}), markerDir(t)
	unit := strings.NewReplacer("/usr/local/bin/regrid", binary, "/etc/regrid", dir, "/run/regrid-agent", run, `\n`, "\n").Replace(readFile(t, "../../deploy", "regrid-agent.service"))
	unit = regexp.MustCompile(`10\.0\.0\.\d:7400`).ReplaceAllString(unit, grid.Addrs()[0])
	words := strings.Fields(regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(unit)[1])
	agent := exec.CommandContext(t.Context(), words[0], words[1:]...)
	agent.Env = regexp.MustCompile(`REGRID_\w+=.*`).FindAllString(unit, -1)
	out, err := agent.StdoutPipe()
	must(t, err)
	must(t, agent.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	c := dialStock(t, "unix", filepath.Join(run, "socket"))
	eventually(t, "the login is taken", func() bool { return c.do("AUTH " + readFile(t, dir, "writer.password"))[0] == "+OK\r\n" })
	eventually(t, "a write is served", func() bool { return c.do("SET k v")[0] == "+OK\r\n" })
	must(t, agent.Process.Signal(syscall.SIGTERM))
	must(t, agent.Wait())
}

// An empty node joins only through its --join, so that must name whichever node survives.
func TestDeployedNodesThatLostTheirVolumesFindTheSurvivor(t *testing.T) {
	t.Parallel()
	for file, settings := range map[string]string{"the chart": manifests(t), "regrid.env": readFile(t, "../../deploy", "regrid.env")} {
		seeds := strings.Count(regexp.MustCompile(`REGRID_JOIN.*`).FindString(settings), ":8400")
		grid := found(t, local.Options{Nodes: 5})
		emptied := grid.Nodes[:4]
		for _, node := range emptied {
			wipe(t, node)
			node.Join = nil
			for _, seed := range grid.Nodes[:seeds] {
				node.Join = append(node.Join, seed.PeerAddr)
			}
		}
		for _, node := range emptied {
			start(t, node)
		}
		for _, node := range emptied {
			eventually(t, node.Name+" is in the cluster, by the --join of "+file, func() bool {
				hello, err := cluster.HelloCall.Call(t.Context(), plain, node.Addr, patience, cluster.None{})
				return err == nil && hello.Founded
			})
		}
		grid.Kill()
	}
}

// kubectl plays five pods of an old template, of which $UNREADY are not ready. It ends the rollout at its first eviction or second look.
// test/containers/rollout.sh has a real control plane.
const kubectl = `#!/bin/sh
case $2 in
statefulset) mkdir "$0.asked" && echo test,5,2,2,new ;;
pods) for i in 0 1 2 3 4; do case $UNREADY in *$i*) ready=False ;; *) ready=True ;; esac; echo "regrid-$i,uid$i,old,$ready,"; done ;;
*) echo "evicted $3"; exit 1 ;;
esac`

func TestARolloutTakesAPodOnlyWhileAllOthersAreReady(t *testing.T) {
	t.Parallel()
	// Any other strategy deletes pods by itself, whatever the state of those with lower numbers.
	if !strings.Contains(readFile(t, "../../deploy/helm/templates", "nodes.yaml"), "\n  updateStrategy: {type: OnDelete}\n") {
		t.Error("Kubernetes replaces the pods by itself")
	}
	for unready, want := range map[string]string{
		"":   "evicted /api/v1/namespaces/test/pods/regrid-4/eviction\n",
		"1":  "evicted /api/v1/namespaces/test/pods/regrid-1/eviction\n",
		"01": "waiting until ready: regrid-0 regrid-1\n",
		"04": "waiting until ready: regrid-0 regrid-4\n",
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "kubectl"), []byte(kubectl), 0o700))
		rollout := exec.CommandContext(t.Context(), "../../deploy/rollout.sh")
		rollout.Env = append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "UNREADY="+unready)
		if out, _ := rollout.CombinedOutput(); !strings.HasPrefix(string(out), want) {
			t.Errorf("with pods %q not ready: %s", unready, out)
		}
	}
}
