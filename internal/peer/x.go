package peer

import (
	"os"
	"strings"
	"syscall"
)

func xHas(s string) bool { return strings.Contains(os.Getenv("X"), s) }

var xLow, xDirect = xHas("L"), xHas("W")
var maxSegmentSize = map[bool]int{false: 512 << 10, true: 192 << 10}[xHas("I")]

// readWithLowWater sleeps until all of ciphertext has arrived, instead of waking for each packet.
func (s *socket) readWithLowWater(ciphertext []byte) (err error) {
	isSet := false
	readError := s.raw.Read(func(fd uintptr) bool {
		for len(ciphertext) > 0 {
			n, e := syscall.Read(int(fd), ciphertext)
			if e == syscall.EAGAIN {
				isSet = true
				syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, len(ciphertext))
				return false
			} else if n <= 0 {
				err = syscall.ECONNRESET
				break
			}
			s.readBytes.Add(uint64(n))
			s.hasReceived.Store(true)
			ciphertext = ciphertext[n:]
		}
		if isSet {
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, 1)
		}
		return true
	})
	if err == nil {
		err = readError
	}
	return err
}
