package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFileSize bounds a configuration file.
const maxFileSize = 1 << 20

// Load reads and validates a file, and makes its paths absolute. An error names
// the key and the line, and never contains a secret.
func Load(path string) (*Config, error) {
	document, err := readPrivateFile(path)
	if err != nil {
		return nil, err
	}
	config, err := decodeInto(document, getDefaults)
	if err != nil {
		return nil, describeDecodeError(path, document, err, getDefaults)
	}
	if len(listKeys(document)) == 0 {
		return nil, fmt.Errorf("%s is empty: copy this node's file from the output of plenum init", path)
	}
	invalid := config.validate()
	if invalid == nil {
		directory, err := filepath.Abs(filepath.Dir(path))
		if err != nil {
			return nil, err
		}
		config.resolvePaths(directory)
		invalid = config.Storage.validateBodyDirectories()
	}
	if invalid == nil {
		return config, nil
	}
	for _, key := range listKeys(document) {
		if key.name == invalid.key {
			return nil, fmt.Errorf("%s:%d: %w", path, key.line, invalid)
		}
	}
	if strings.HasPrefix(invalid.key, "cluster.") || invalid.key == "name" {
		return nil, fmt.Errorf("%s: %w; the file does not have that key", path, invalid)
	}
	return nil, fmt.Errorf("%s: %w", path, invalid)
}

// resolvePaths makes each path that is set clean, and absolute in relation to directory.
func (c *Config) resolvePaths(directory string) {
	paths := []*string{
		&c.Storage.DataDirectory, &c.Storage.WitnessDirectory, &c.Storage.QuarantineDirectory,
		&c.S3.TLSCertificateFile, &c.S3.TLSKeyFile, &c.Audit.Directory,
	}
	for index := range c.Storage.BodyDirectories {
		paths = append(paths, &c.Storage.BodyDirectories[index])
	}
	resolvePaths(directory, paths)
}

func resolvePaths(directory string, paths []*string) {
	for _, path := range paths {
		if filepath.IsAbs(*path) {
			*path = filepath.Clean(*path)
		} else if *path != "" {
			*path = filepath.Join(directory, *path)
		}
	}
}

// Write creates or replaces the file at path.
func (c *Config) Write(path string) error {
	document, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, document, 0o600)
}

// readPrivateFile returns the text of a file as UTF-8 without a byte order mark.
func readPrivateFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular() || info.Size() > maxFileSize:
		return nil, fmt.Errorf("%s: expected a configuration file of at most %d bytes", path, maxFileSize)
	case info.Mode().Perm()&0o077 != 0:
		return nil, fmt.Errorf("%s holds secrets but has mode %04o: run chmod 600 on it", path, info.Mode().Perm())
	}
	return io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
}

func decodeInto[T any](document []byte, newDefaults func() *T) (*T, error) {
	config := newDefaults()
	return config, toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().Decode(config)
}

// describeDecodeError avoids DecodeError.String, which quotes the neighboring
// lines and so could reveal a secret.
func describeDecodeError[T any](path string, document []byte, err error, newDefaults func() *T) error {
	var line int
	name, message := "", err.Error()
	if cause, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ = cause.Position()
		name, message = strings.Join(cause.Key(), "."), strings.TrimPrefix(cause.Error(), "toml: ")
	} else {
		// A number given for a Size or Duration has no position, so find the
		// shortest prefix that fails in the same way.
		lines := bytes.SplitAfter(document, []byte("\n"))
		line = sort.Search(len(lines), func(lineCount int) bool {
			_, err := decodeInto(bytes.Join(lines[:lineCount], nil), newDefaults)
			return err != nil && err.Error() == message
		})
	}
	if _, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		message = "unknown key"
	} else if name == "log_level" {
		message += "; expected DEBUG, INFO, WARN or ERROR"
	} else if strings.HasPrefix(message, "unexpected character") {
		// The parser names only the first byte, so a no-break space would appear as a letter.
		message += "; quote each string with ASCII quotes, and use only ASCII spaces"
	}
	for _, key := range listKeys(document) {
		if key.line == line && !strings.HasPrefix(name, key.name) {
			name = key.name
		}
	}
	if name == "" {
		return fmt.Errorf("%s:%d: %s", path, line, message)
	}
	return fmt.Errorf("%s:%d: %s: %s", path, line, name, message)
}

// keyPosition is the dotted name and the line of a key or table.
type keyPosition struct {
	name string
	line int
}

// listKeys returns the keys and tables that precede the first syntax error.
func listKeys(document []byte) []keyPosition {
	var parser unstable.Parser
	var keys []keyPosition
	table := ""
	for parser.Reset(document); parser.NextExpression(); {
		expression := parser.Expression()
		var parts []string
		var position unstable.Range
		for iterator := expression.Key(); iterator.Next(); {
			parts, position = append(parts, string(iterator.Node().Data)), iterator.Node().Raw
		}
		name := strings.Join(parts, ".")
		if expression.Kind == unstable.KeyValue {
			name = table + name
		} else {
			table = name + "."
		}
		keys = append(keys, keyPosition{name, parser.Shape(position).Start.Line})
	}
	return keys
}
