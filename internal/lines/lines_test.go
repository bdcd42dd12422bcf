package lines

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// Every node and client must find the same line.
func TestTheNamesOfSlottedLinesStay(t *testing.T) {
	const stored = "2567e653d6e927ab9cb4a62ec99011f9594770cfeb89dc284799e63811a24e29"
	all := sha256.New()
	for _, tag := range tags() {
		all.Write([]byte(tag))
	}
	if sum := fmt.Sprintf("%x", all.Sum(nil)); sum != stored {
		t.Errorf("their tags' SHA-256 is %s", sum)
	}
}
