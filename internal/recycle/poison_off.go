//go:build !race && !testhooks

package recycle

func poisonBuffer([]byte) {}
