package main

import (
	"crypto/aes"
	"crypto/cipher"
	"hash/crc32"
	"io"
)

// These name the work on each byte that an S3 store with encrypted replication cannot avoid.
const (
	// workOfReceiver is an MD5, one encryption for all replicas, and a CRC.
	workOfReceiver = "receiver"
	// workOfReplica is a decryption and a CRC.
	workOfReplica = "replica"
)

const tagSize = 16

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// The key and the nonce are constant, since only the cost matters.
	nonce = make([]byte, 12)
	aead  = newCipher()
)

func newCipher() (gcm cipher.AEAD) {
	block, err := aes.NewCipher(make([]byte, 16))
	if err == nil {
		gcm, err = cipher.NewGCM(block)
	}
	if err != nil {
		panic(err) // The key size is a constant.
	}
	return gcm
}

func sealContent(buffer, data []byte) []byte { return aead.Seal(buffer[:0], nonce, data, nil) }

// receiveSealed fills data, which has room for a tag, with the plaintext of source.
func receiveSealed(source io.Reader, data []byte) error {
	ciphertext := data[:len(data)+tagSize]
	_, err := io.ReadFull(source, ciphertext)
	if err == nil {
		_, err = aead.Open(data[:0], nonce, ciphertext, nil)
	}
	return err
}
