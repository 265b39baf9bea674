package peer

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"plenum/internal/atomicfile"
	"plenum/internal/wire"
)

// maxHistoryLength bounds the fingerprints that are remembered for one setting.
const maxHistoryLength = 16

// settingFingerprints is what a member tells its peers about one setting.
type settingFingerprints struct {
	key, current string
	// retired has the other values that the cluster used while the member ran.
	retired []string
}

// Code implements wire.Message.
func (f *settingFingerprints) Code(c *wire.Codec) {
	c.String(&f.key)
	c.String(&f.current)
	wire.SliceFunc(c, &f.retired, (*wire.Codec).String)
}

// computeFingerprint returns a hash of a setting's value. It does not depend on the peer secret, so
// members can compare their settings while that is rotated.
func computeFingerprint(value string) string {
	hash := sha256.Sum256([]byte("plenum setting " + value))
	return fmt.Sprintf("%x", hash[:16])
}

// settingHistory has, for each key, the fingerprints of the values that the cluster has used, the latest last.
type settingHistory map[string][]string

// readHistory returns an empty history if path does not exist.
func readHistory(path string) (settingHistory, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var history settingHistory
	if err := json.Unmarshal(data, &history); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return history, nil
}

func writeHistory(path string, history settingHistory) error {
	data, err := json.Marshal(history)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, data)
}
