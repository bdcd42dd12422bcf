package register

import (
	"strings"
	"testing"
)

func TestOddArgumentsMeanWhatTheyDoInValkey(t *testing.T) {
	zeros := strings.Repeat("0", 6000)
	newOwner(t).expect(
		`ZADD k 1.`+zeros+` ^ -> 1`,
		`ZADD k 1`+zeros+` a -> -ERR value is not a valid float`,
		`ZSCAN k +0 -> ["0" ["^" "1"]]`,
		`ZSCAN k ++0 -> -ERR invalid cursor`,
		`ZSCAN k 0 MATCH [a-z_-] -> ["0" ["^" "1"]]`,
		`ZSCAN k 0 MATCH [\A-z] -> ["0" []]`,
	)
}
