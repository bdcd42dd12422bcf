package client

import (
	"strings"
	"testing"
)

func TestALoginInAnAddressIsRefusedAndNotQuoted(t *testing.T) {
	for _, addr := range []string{"hunter2@127.0.0.1:1", "rediss://ops:hunter2@127.0.0.1:1"} {
		if err := (Config{Addrs: []string{addr}}).withDefaults().check(); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v", addr, err)
		}
	}
}
