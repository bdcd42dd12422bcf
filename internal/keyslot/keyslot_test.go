package keyslot

import "testing"

func TestKnownSlots(t *testing.T) {
	// 0x31C3 is the check value of CRC-16/XMODEM.
	for key, want := range map[string]uint16{"": 0, "123456789": 0x31C3, "foo": 12182, "bar": 5061} {
		if got := Of([]byte(key)); got != want {
			t.Errorf("Of(%q) = %d, want %d", key, got, want)
		}
	}
}

func TestTags(t *testing.T) {
	for key, want := range map[string]string{
		"zone:{12}:surge": "12",
		"a{b}{c}":         "b",
		"a{{b}}":          "{b",
		"a{}{c}":          "a{}{c}",
		"a{b":             "a{b",
		"a}b{":            "a}b{",
	} {
		if got := string(Tag([]byte(key))); got != want {
			t.Errorf("Tag(%q) = %q, want %q", key, got, want)
		}
	}
}
