//go:build race || testhooks

package recycle

// poisonByte fills recycled buffers. As a varint it never ends, so a decoder that reads it fails.
const poisonByte = 0xdb

// poisonBuffer overwrites all of buffer's capacity, so that a use after PutBuffer corrupts data every time and not
// only when the pool has handed the buffer out again. The race detector also reports any concurrent reader.
func poisonBuffer(buffer []byte) {
	buffer = buffer[:cap(buffer)]
	buffer[0] = poisonByte
	for filled := 1; filled < len(buffer); filled *= 2 {
		copy(buffer[filled:], buffer[:filled])
	}
}
