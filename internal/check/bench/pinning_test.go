//go:build linux

package bench

import "testing"

func TestInterruptedCPU(t *testing.T) {
	const header = "      CPU0  CPU2  CPU3\n"
	for table, want := range map[string]string{
		"": "",
		header + " 24: 5 0 900 PCI-MSI 0-edge virtio1-req.0\n 25: 40 3 0 PCI-MSI 1-edge eth0\nLOC: 9999 0 0 Local timer\nERR: 0\n": "3",
		header + " 24: 500 0 0 nvme0q1\n 25: 0 400 0 nvme0q2\n 26: 0 0 450 nvme0q3\n":                                              "",
	} {
		if got := interruptedCPU(table); got != want {
			t.Errorf("got %q, want %q, from\n%s", got, want, table)
		}
	}
}
