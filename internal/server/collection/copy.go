package collection

// CopyFrom replaces the collection with another, whose entries are in order already.
func (c *Collection) CopyFrom(source *Collection) {
	c.Clear()
	c.tally = source.tally
	source.entries.Ascend(0, source.entries.Len(), func(key, value []byte) bool {
		c.entries.Append(key, value)
		return true
	})
}
