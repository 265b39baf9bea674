package checksum

import (
	"encoding/binary"
	"hash/crc32"
)

// crc64NVMEPolynomial is bit-reversed, like the constants of package crc32.
const crc64NVMEPolynomial = 0x9a6c9329ac4bc9b5

// GetSize returns the length of a checksum in bytes.
func (a Algorithm) GetSize() int { return [...]int{0, 4, 4, 8, 20, 32}[a] }

// IsCRC reports whether a supports Combine.
func (a Algorithm) IsCRC() bool { return a.getPolynomial() != 0 }

func (a Algorithm) getPolynomial() uint64 {
	return [...]uint64{0, crc32.IEEE, crc32.Castagnoli, crc64NVMEPolynomial, 0, 0}[a]
}

// Combine returns the CRC of the concatenation of two byte strings, given their
// CRCs and the length of the second. The CRC of an empty string may be nil.
func (a Algorithm) Combine(first, second []byte, secondSize int64) []byte {
	// The result is first * x^(8*secondSize) + second, modulo the polynomial.
	one := uint64(1) << (8*a.GetSize() - 1)
	shifted := decodeCRC(first)
	for power := one >> 8; secondSize > 0; secondSize >>= 1 {
		if secondSize&1 != 0 {
			shifted = multiplyModulo(shifted, power, one, a.getPolynomial())
		}
		power = multiplyModulo(power, power, one, a.getPolynomial())
	}
	return binary.BigEndian.AppendUint64(nil, shifted^decodeCRC(second))[8-a.GetSize():]
}

func decodeCRC(encoded []byte) uint64 {
	var padded [8]byte
	copy(padded[8-len(encoded):], encoded)
	return binary.BigEndian.Uint64(padded[:])
}

// multiplyModulo multiplies two polynomials over GF(2). The coefficient of x^0
// is the bit one, and higher powers have lower bits.
func multiplyModulo(left, right, one, polynomial uint64) uint64 {
	var product uint64
	for bit := one; bit != 0; bit >>= 1 {
		if left&bit != 0 {
			product ^= right
		}
		right = right>>1 ^ (right&1)*polynomial
	}
	return product
}
