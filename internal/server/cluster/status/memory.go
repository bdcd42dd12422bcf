package status

import (
	"fmt"

	"github.com/regrid/regrid/internal/server/ceiling"
)

// Memory is what a node says of its memory.
type Memory struct {
	// BudgetBytes is for the whole process. LimitBytes is the part of it that values
	// and receipts may take, and UsedBytes what they do take.
	BudgetBytes  int64 `json:"budgetBytes"`
	LimitBytes   int64 `json:"limitBytes"`
	UsedBytes    int64 `json:"usedBytes"`
	ReceiptBytes int64 `json:"receiptBytes"`
}

// Full reports whether growth is refused in the node's slots.
func (m Memory) Full() bool { return m.LimitBytes > 0 && m.UsedBytes >= m.LimitBytes }

func (m Memory) nearlyFull() bool {
	return m.LimitBytes > 0 && ceiling.NearlyFull(m.UsedBytes, m.LimitBytes)
}

func (m Memory) filling() bool {
	return !m.Full() && float64(m.UsedBytes) > fillingShare*float64(m.LimitBytes)
}

func (m Memory) mostlyReceipts() bool { return 2*m.ReceiptBytes > m.UsedBytes }

// String is the share of the limit that is used.
func (m Memory) String() string {
	if m.LimitBytes == 0 {
		return "-"
	}
	return fmt.Sprintf("%d%%", 100*m.UsedBytes/m.LimitBytes)
}

// aboutMemory names the nodes whose memory matches, with the remedy for what fills it.
func (p *problems) aboutMemory(nodes []Node, matches func(Memory) bool, what string) {
	p.about(nodes, func(n Node) bool { return matches(n.Memory) && !n.Memory.mostlyReceipts() }, what,
		"Delete keys, add nodes, or restart with more memory and a higher --max-memory.")
	p.about(nodes, func(n Node) bool { return matches(n.Memory) && n.Memory.mostlyReceipts() }, what,
		"Most of it is receipts, which last for the retry window. Give writes lane ids, or restart with a higher --max-memory.")
}
