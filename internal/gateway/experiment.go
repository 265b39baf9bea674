package gateway

import (
	"os"
	"strconv"
)

// These switches exist only for the comparison in journal/gateway-byte-path.md.
var (
	isSpliceOff        = getSwitch("X_NO_SPLICE", 0) == 1
	firstChunkBytes    = getSwitch("X_FIRST_CHUNK", chunkBytes)
	receiveBufferBytes = getSwitch("X_RECEIVE_BUFFER", 0)
	maxDialCount       = getSwitch("X_DIAL_COUNT", 16)
)

func getSwitch(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}
