package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWitnessAvoidsDirectoryThatOthersCanWriteAndIsFoundAgain(t *testing.T) {
	preferred := filepath.Join(t.TempDir(), "plenum-0")
	require.NoError(t, os.Mkdir(preferred, 0o700))
	require.NoError(t, os.Chmod(preferred, 0o777))
	require.NoError(t, os.WriteFile(filepath.Join(preferred, "witness"), nil, 0o600))
	first, err := selectWitnessDirectory(preferred, "witness")
	require.NoError(t, err)
	require.NotEqual(t, preferred, first)
	require.NoError(t, checkPrivateDirectory(first))
	require.NoError(t, os.WriteFile(filepath.Join(first, "witness"), nil, 0o600))

	require.NoError(t, os.RemoveAll(preferred))
	for name, expected := range map[string]string{"witness": first, "other": preferred} {
		selected, err := selectWitnessDirectory(preferred, name)
		require.NoError(t, err)
		require.Equal(t, expected, selected)
	}
}
