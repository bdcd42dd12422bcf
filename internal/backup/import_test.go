package backup

import (
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/internal/keyslot"
)

func TestAnImportOfSomeSlotsAsksForNoLeaseOfAnother(t *testing.T) {
	const lease = `","version":1,"value":"north","lease_token":1,"lease_ttl_ms":1000}` + "\n"
	options := ImportOptions{Scope: Scope{Prefix: "here:"}}
	options.Slots.Add(keyslot.Of([]byte("a")))
	im := &importer{writer: newWriter(nil, options), room: semaphore.NewWeighted(bytesInFlight), contents: Contents{Bound: 1}}
	im.file = strings.NewReader(`{"key":"{a}` + lease + `{"key":"{b}` + lease)
	asked := ""
	err := im.read(t.Context(), leasePass, func(b batch) error {
		for _, r := range b.registers {
			asked += r.key
		}
		return nil
	})
	if err != nil || asked != "{a}" {
		t.Errorf("it asks for %q: %v", asked, err)
	}
}
