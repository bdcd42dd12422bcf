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
