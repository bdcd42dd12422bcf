package client

import "context"

// List is a register of elements in order, which grows at its ends. Each of its calls is atomic, and a write
// takes effect at most once, so a retried pop loses no element. An index that is negative counts from the back, where -1 is the last.
type List struct{ collection }

// List returns the list at key. With WithID, make it anew for each write.
func (c *Client) List(key string, options ...Option) List { return List{collection{c, key, options}} }

// Len returns the number of elements.
func (l List) Len(ctx context.Context) (int, error) {
	return do(ctx, l.client, l.read("LLEN"), decodeInt)
}

// Range reads the elements from one index to another, both included.
func (l List) Range(ctx context.Context, first, last int) ([]string, error) {
	return do(ctx, l.client, l.read("LRANGE").number(int64(first)).number(int64(last)), decodeStrings)
}

// PushFront puts one element after another at the front, and returns the new length.
func (l List) PushFront(ctx context.Context, elements ...string) (int, error) {
	return do(ctx, l.client, l.write("LPUSH").all(elements), decodeInt)
}

// PushBack appends one or more elements, and returns the new length.
func (l List) PushBack(ctx context.Context, elements ...string) (int, error) {
	return do(ctx, l.client, l.write("RPUSH").all(elements), decodeInt)
}

// PopFront removes and returns up to count elements. It does not wait for any; Take does.
func (l List) PopFront(ctx context.Context, count int) ([]string, error) {
	return l.pop(ctx, "LPOP", count)
}

// PopBack is PopFront for the other end, with the last element first.
func (l List) PopBack(ctx context.Context, count int) ([]string, error) {
	return l.pop(ctx, "RPOP", count)
}

func (l List) pop(ctx context.Context, name string, count int) ([]string, error) {
	elements, _, err := optional(ctx, l.client, l.write(name).number(int64(count)), decodeStrings)
	return elements, err
}

// Trim keeps only the elements from one index to another, both included.
func (l List) Trim(ctx context.Context, first, last int) error {
	_, err := do(ctx, l.client, l.write("LTRIM").number(int64(first)).number(int64(last)), decodeAny)
	return err
}

// Remove removes every copy of an element, and returns their number.
func (l List) Remove(ctx context.Context, element string) (int, error) {
	return do(ctx, l.client, l.write("LREM").number(0).word(element), decodeInt)
}

// MoveTo takes the first element to the back of the list at another key of the same slot, and returns it.
func (l List) MoveTo(ctx context.Context, key string) (element string, found bool, err error) {
	return optional(ctx, l.client, l.write("LMOVE").word(key).word("LEFT").word("RIGHT"), decodeString)
}
