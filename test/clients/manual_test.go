package clients_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type snippet struct{ language, code string }

// readSnippets returns the code blocks under a second-level heading of a file in docs.
func readSnippets(t *testing.T, fileName, heading string) []snippet {
	document, err := os.ReadFile(filepath.Join("..", "..", "docs", fileName))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var snippets []snippet
	for _, match := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindAllStringSubmatch(section, -1) {
		snippets = append(snippets, snippet{match[1], match[2]})
	}
	require.NotEmpty(t, snippets, "no code block under heading %q of %s", heading, fileName)
	return snippets
}

// checkManual runs the snippets of docs/clients.md as written, with a key that may write to one bucket.
func checkManual(t *testing.T, d *deployment) {
	bucket := d.createBucket(t, "tiles")
	key := d.createAccessKey(t, "--write", bucket.Name)
	for _, section := range []struct{ client, heading, expectedKey string }{
		{"aws", "AWS CLI", "run-1/0.png"}, {"boto3", "boto3", "run-1/0.png"}, {"zarr", "Zarr", "run-1.zarr/c/0/0"},
		{"rclone", "rclone", "run-1/0.png"}, {"s5cmd", "s5cmd", "run-1/0.png"}, {"mc", "MinIO client", "run-1/0.png"},
		{"s3cmd", "s3cmd", "run-1/0.png"},
	} {
		t.Run(section.client, func(t *testing.T) {
			requireClient(t, section.client)
			require.NoError(t, bucket.Delete(t.Context(), section.expectedKey))
			s := d.newShell(t)
			s.key = key
			s.writeFile("run-1/0.png", generateContent(5, 20_000))
			var script string
			for _, snippet := range readSnippets(t, "clients.md", section.heading) {
				if snippet.language == "python" {
					snippet.code = "python - <<'END'\n" + snippet.code + "END\n"
				}
				script += snippet.code
			}
			s.runScript(script)
			require.Contains(t, listKeys(t, bucket, ""), section.expectedKey)
		})
	}
}
