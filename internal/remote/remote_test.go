package remote

import (
	"strings"
	"testing"
)

func TestALoginInAnAddressIsRefusedAndNotQuoted(t *testing.T) {
	for _, addr := range []string{"hunter2@127.0.0.1:1", "rediss://ops:hunter2@127.0.0.1:1"} {
		flags := Flags{Addr: []string{addr}}
		if _, err := flags.Target(); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v", addr, err)
		}
	}
}
