package lines

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// A node knows them by their text, so any edit would deny them to clients of release 5 that have only +lease.acquire.
func TestTheScriptsAreThoseOfRelease5(t *testing.T) {
	const released = "2fc4aa1ef7bf9a30f1956612c88d939dec128b30490ac05278c704959775b91b"
	if sum := fmt.Sprintf("%x", sha256.Sum256([]byte(Join+Return+Mark+Leave))); sum != released {
		t.Errorf("their SHA-256 is %s", sum)
	}
}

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
