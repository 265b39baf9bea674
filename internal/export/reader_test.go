package export

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const (
	plainLine     = `{"path":"tiles/a","bucket":"tiles","key":"a","size":4,"modified":"2001-09-09T01:46:40Z","etag":"ab000000000000000000000000000000"}`
	multipartLine = `{"path":"tiles/é","bucket":"tiles","key":"é","size":7,"etag":"ab000000000000000000000000000000-2",` +
		`"headers":{"Content-Type":"image/tiff"},"headers_base64":{"x-amz-meta-unit":"tW0="},"tags":{"stain":"DAPI"},` +
		`"checksum":{"algorithm":"CRC32","value":"AAAAAQ==","composite":true},"parts":[{"number":3,"size":4},{"number":5,"size":3}]}`
)

func readManifest(text string) (entries []*ManifestEntry, invalidLines []string, err error) {
	err = ReadList(strings.NewReader(text), func(entry *ManifestEntry, invalid *LineError) error {
		if invalid != nil {
			invalidLines = append(invalidLines, invalid.Error())
		} else {
			entries = append(entries, entry)
		}
		return nil
	})
	return entries, invalidLines, err
}

func TestManifestAsEditorsSaveItGivesTheSameEntries(t *testing.T) {
	text := plainLine + "\n" + multipartLine + "\n"
	expected, _, err := readManifest(text)
	require.NoError(t, err)
	require.Equal(t, "é", expected[1].Key)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, variant := range []string{"\ufeff" + text, utf16, strings.ReplaceAll(text, "\n", " \r\n\r\n"), strings.TrimSpace(text)} {
		entries, invalidLines, err := readManifest(variant)
		require.NoError(t, err)
		require.Empty(t, invalidLines)
		require.Equal(t, expected, entries)
	}
}

func TestInvalidLineIsNamedAndHidesNoOther(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{`"tiles/é"`, `"../é"`, `"path" is "../é"`},
		{`"tiles/é"`, `"/etc/passwd"`, `"path" is`},
		{`"bucket":"tiles"`, `"bucket":"tiles/x"`, `"bucket" is "tiles/x"`},
		{`"key":"é"`, `"key":""`, `"key" has 0 bytes`},
		{`"key":"é"`, "\"key\":\"\xe9\"", "invalid UTF-8"},
		{`"key":"é"`, `"key":"é","key":"b"`, "duplicate"},
		{`"size":7`, `"size":"7"`, `"/size"`},
		{`"size":7`, `"size":8`, `"parts" has 7 bytes in all, but "size" is 8`},
		{`"size":3`, `"size":9223372036854775807`, "part 5 has the size"},
		{`"number":5`, `"number":3`, `"parts" has the number 3, expected 4 to 10000`},
		{`-2"`, `-3"`, `that of 3 parts, but "parts" has 2`},
		{`"ab0`, `"\"ab0`, `"etag" is`},
		{`"tags"`, `"Tags"`, `unknown object member name "Tags"`},
		{`"CRC32"`, `"MD4"`, `"algorithm" is "MD4"`},
		{`"CRC32"`, `"SHA1"`, "has 4 bytes, expected 20"},
		{`"x-amz-meta-unit"`, `"Content-Type"`, `both "headers" and "headers_base64"`},
		{`}]}`, `}`, "unexpected EOF"},
	} {
		entries, invalidLines, err := readManifest(plainLine + "\n" + strings.Replace(multipartLine, test.old, test.new, 1) + "\n" + plainLine)
		require.NoError(t, err)
		require.Len(t, entries, 2, test.new)
		require.Regexp(t, "^line 2: ", invalidLines[0])
		require.Contains(t, invalidLines[0], test.expected)
	}
}

func TestListThatIsNotJSONLinesIsRefusedAtOnce(t *testing.T) {
	var indented bytes.Buffer
	require.NoError(t, json.Indent(&indented, []byte(plainLine), "", "  "))
	for _, text := range []string{indented.String(), "[" + plainLine + "]"} {
		_, _, err := readManifest(text)
		require.ErrorContains(t, err, "line 1: expected one whole JSON object on each line")
	}
	_, _, err := readManifest(plainLine + "\n" + strings.Repeat("\x00", maxLineBytes+1))
	require.ErrorContains(t, err, "line 2: the line has more than")
}

// FuzzReadList requires that an accepted entry is safe to upload, and is accepted again as the writer would write it.
func FuzzReadList(f *testing.F) {
	f.Add(plainLine + "\r\n\n" + multipartLine)
	f.Add("\ufeff" + multipartLine[:100] + "\nnull\n")
	f.Fuzz(func(t *testing.T, text string) {
		entries, _, _ := readManifest(text)
		for _, entry := range entries {
			require.True(t, filepath.IsLocal(entry.Path))
			remainingBytes := entry.Size
			for _, part := range entry.Parts {
				remainingBytes -= part.Size
				require.GreaterOrEqual(t, min(remainingBytes, part.Size), int64(0))
			}
			require.True(t, len(entry.Parts) == 0 || remainingBytes == 0)
			line, err := json.Marshal(entry)
			require.NoError(t, err)
			repeated, invalidLines, err := readManifest(string(line))
			require.NoError(t, err)
			require.Empty(t, invalidLines)
			require.Equal(t, entry.Key, repeated[0].Key)
		}
	})
}
