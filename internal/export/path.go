package export

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A key's path is the key itself wherever a file system allows that. Otherwise
// characters are percent-encoded, and these markers are added. They cannot be
// confused with a key's text, in which "%" is always encoded.
const (
	// emptyMarker is the name of an empty key segment.
	emptyMarker = "%-"
	// splitMarker ends a directory name that is only the start of a long segment.
	splitMarker = "%+"
	// conflictMarker ends the name of a file or directory whose plain name is
	// taken by one of the other kind.
	conflictMarker = "%="
)

// maxNameSize leaves room for two markers within the usual limit of 255 bytes.
const maxNameSize = 255 - len(splitMarker) - len(conflictMarker)

// encodeKey returns the names of the directories and then the file for a key.
func encodeKey(key string) (names []string) {
	for segment := range strings.SplitSeq(key, "/") {
		name := ""
		for segment != "" {
			character, size := utf8.DecodeRuneInString(segment)
			text := segment[:size]
			if character == '%' || character == utf8.RuneError || unicode.IsControl(character) {
				text = encodeBytes(text)
			}
			if len(name)+len(text) > maxNameSize {
				names, name = append(names, name+splitMarker), ""
			}
			name, segment = name+text, segment[size:]
		}
		switch name {
		case "":
			name = emptyMarker
		case ".", "..":
			name = encodeBytes(name)
		}
		names = append(names, name)
	}
	return names
}

func encodeBytes(text string) (encoded string) {
	for _, value := range []byte(text) {
		encoded += fmt.Sprintf("%%%02X", value)
	}
	return encoded
}
