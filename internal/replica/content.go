package replica

import "plenum/internal/recycle"

// ContentBuffers is the part of a reply that owns the memory of its content. It is not coded. A reply that is never
// released leaves that memory to the garbage collector.
type ContentBuffers struct {
	buffers []*[]byte
	items   []Item
}

// minRecycledItems exceeds the replies to clients' reads.
const minRecycledItems = 64

var itemPool recycle.SlicePool[Item]

// contentOwner is a reply with ContentBuffers.
type contentOwner interface{ getContentBuffers() *ContentBuffers }

func (c *ContentBuffers) getContentBuffers() *ContentBuffers { return c }

// NewBuffer returns a buffer of size bytes, into which to read contentSize bytes of the reply's content.
// Content below MinRecycledSize gets an empty one, because a transport may read it after Release.
func (c *ContentBuffers) NewBuffer(contentSize, size int64) *[]byte {
	if contentSize < MinRecycledSize || size > MaxMessageSize {
		return new([]byte)
	}
	return c.AddBuffer(recycle.GetBuffer(int(size)))
}

// AddBuffer returns buffer, which Release will recycle.
func (c *ContentBuffers) AddBuffer(buffer *[]byte) *[]byte {
	c.buffers = append(c.buffers, buffer)
	return buffer
}

// NewItems returns count zero items, which last until Release.
func (c *ContentBuffers) NewItems(count int) []Item {
	if count < minRecycledItems {
		return make([]Item, count)
	}
	c.items = itemPool.Get(count)
	return c.items
}

// Release recycles the memory of all byte slices in the reply, and the result of NewItems.
func (c *ContentBuffers) Release() {
	for _, buffer := range c.buffers {
		recycle.PutBuffer(buffer)
	}
	itemPool.Put(c.items)
	*c = ContentBuffers{}
}
