package status

import (
	"strings"
	"testing"
)

func TestMemoryIsNamedWithItsRemedy(t *testing.T) {
	st := &Status{Nodes: []Node{
		{Name: "roomy", Memory: Memory{LimitBytes: 100, UsedBytes: 80}},
		{Name: "filling", Memory: Memory{LimitBytes: 100, UsedBytes: 81, ReceiptBytes: 60}},
		{Name: "crammed", Memory: Memory{LimitBytes: 100, UsedBytes: 100}},
		{Name: "silent"},
	}}
	notes, causes := machineNotes(st), Survey{}.causes(st)
	if len(notes) != 1 || notes[0].What != "The memory is over 80% full on filling." || !strings.Contains(notes[0].Action, "receipts") {
		t.Errorf("the notes are %v", notes)
	}
	if len(causes) != 1 || !strings.HasPrefix(causes[0].What, "The memory is full on crammed.") || !strings.Contains(causes[0].Action, "Delete") {
		t.Errorf("the problems are %v", causes)
	}
}
