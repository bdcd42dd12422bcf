package logqueue

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestLinesThatDoNotFitAreDroppedWholeAndCounted(t *testing.T) {
	const sent = 1000
	line, q := strings.Repeat("x", 1023)+"\n", New()
	for range sent {
		fmt.Fprint(q, line)
	}
	var log strings.Builder
	go q.Run(&log, func(dropped int) { fmt.Fprintln(q, "dropped", dropped) })
	q.Close(t.Context())
	kept := Limit / len(line)
	if log.String() != strings.Repeat(line, kept)+fmt.Sprintln("dropped", sent-kept) {
		t.Errorf("the log has %d bytes, and ends with %q", log.Len(), log.String()[max(log.Len()-20, 0):])
	}
}

func TestCloseGivesUpOnALogThatIsNotRead(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	q := New()
	go q.Run(writer, func(int) {})
	fmt.Fprintln(q, "line")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	q.Close(ctx)
	if got, err := io.ReadAll(io.LimitReader(reader, 5)); string(got) != "line\n" {
		t.Errorf("read %q, %v", got, err)
	}
}
