package op

// A register takes about recordBytes beside its key and value, and a value of over inlineBytes an eighth
// more than its size. docs/reference.md has the measurements.
const recordBytes, inlineBytes = 80, 256

// EstimateUsage returns what one replica takes for a key and a value of these sizes, without receipts.
func EstimateUsage(key, value int64) int64 {
	if value > inlineBytes {
		value += value / 8
	}
	return recordBytes + key + value
}
