package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/op"
)

func TestAViewOnAFullNodeOutlastsTheOverwritingOfItsSlot(t *testing.T) {
	t.Parallel()
	for _, size := range []int{16_000, 60_000} {
		c := dialClient(t, found(t, local.Options{Nodes: 1, Flags: []string{"--max-memory", "128MiB"}}))
		name := func(i int) string { return fmt.Sprint("{z}", i) }
		value := func(key string) string { return key + strings.Repeat("x", size) }
		count := 0
		for ; ; count++ {
			if _, err := c.Exec(t.Context(), "SET", name(count), value(name(count))); err != nil {
				break
			}
		}
		for keep := count * 85 / 100; count > keep; count-- {
			_, err := c.Exec(t.Context(), "DEL", name(count-1))
			must(t, err)
		}
		reply, err := c.Query(t.Context(), "REG.DUMP", "{z}", "NEWCUT")
		must(t, err)
		cut, listed, written := strings.Trim(fmt.Sprint(reply), "[]"), map[string]bool{}, 0
		scan := func(cursor string) (any, error) {
			return c.Query(t.Context(), "SCAN", cursor, "PREFIX", "{z}", "COUNT", "1", "WITH", "DUMPS", "CUT", cut)
		}
		for cursor := "0"; cursor != "0" || len(listed) == 0; {
			for range 2 { // The first reply is lost.
				for range 64_000 / size {
					written++
					_, err = c.Exec(t.Context(), "SET", name(written%count), strings.Repeat("y", size))
					must(t, err)
				}
				reply, err = scan(cursor)
				must(t, err)
			}
			page, _ := reply.([]any)
			entries, _ := page[1].([]any)
			for cursor = fmt.Sprint(page[0]); len(entries) > 0; entries = entries[2:] {
				key, dump := fmt.Sprint(entries[0]), entries[1]
				if dump == nil {
					dump, err = c.Query(t.Context(), "REG.DUMP", key, "CUT", cut)
					must(t, err)
				}
				if listed[key] || !strings.Contains(fmt.Sprint(dump), value(key)) {
					t.Fatalf("%s is listed twice, or with a later value", key)
				}
				listed[key] = true
			}
		}
		if len(listed) != count {
			t.Errorf("%d keys of %d are listed", len(listed), count)
		}
		if _, err = scan("0"); !strings.Contains(fmt.Sprint(err), op.CutEnded.Error()) {
			t.Errorf("a second reading gave %v", err)
		}
		for key := range listed {
			if dump, err := c.Query(t.Context(), "REG.DUMP", key, "CUT", cut); err == nil && !strings.Contains(fmt.Sprint(dump), value(key)) {
				t.Fatalf("%s was forgotten, and is given as %.40v", key, dump)
			}
		}
	}
}

func TestAViewOnAFullNodeListsLargeKeysOfOnePositionOnce(t *testing.T) {
	t.Parallel()
	c := dialClient(t, found(t, local.Options{Nodes: 1, Flags: []string{"--max-memory", "256MiB"}}))
	set := func(name any, size int) error {
		_, err := c.Exec(t.Context(), "SET", fmt.Sprint("{z}", name), strings.Repeat("x", size))
		return err
	}
	setTwins := func(size int) { // One page cannot have both dumps.
		must(t, set("doc129580", size))
		must(t, set("doc185229", size))
	}
	setTwins(450_000)
	count := 0
	for set(count, 16_000) == nil {
		count++
	}
	reply, err := c.Query(t.Context(), "REG.DUMP", "{z}", "NEWCUT")
	must(t, err)
	cut, listed := strings.Trim(fmt.Sprint(reply), "[]"), map[string]bool{}
	setTwins(1)
	for i := range 40 {
		must(t, set(i, 1))
	}
	for cursor := "0"; cursor != "0" || len(listed) == 0; {
		reply, err = c.Query(t.Context(), "SCAN", cursor, "PREFIX", "{z}", "COUNT", "1", "WITH", "DUMPS", "CUT", cut)
		must(t, err)
		page, _ := reply.([]any)
		entries, _ := page[1].([]any)
		for cursor = fmt.Sprint(page[0]); len(entries) > 0; entries = entries[2:] {
			key := fmt.Sprint(entries[0])
			if listed[key] {
				t.Fatalf("%s is listed twice", key)
			}
			if listed[key] = true; entries[1] == nil {
				_, err = c.Query(t.Context(), "REG.DUMP", key, "CUT", cut)
				must(t, err)
			}
		}
	}
	if len(listed) != count+2 {
		t.Errorf("%d keys of %d are listed", len(listed), count+2)
	}
}
