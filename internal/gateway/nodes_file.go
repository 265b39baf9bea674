package gateway

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/encoding"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxNodesFileBytes = 64 << 10
	// A change takes effect once two reads, nodesFileInterval apart, agree. So a half-written file removes no node.
	nodesFileInterval = 500 * time.Millisecond
)

// ReadNodesFile returns the URLs in a file. Line ends, spaces or commas separate them, and # starts a comment.
func ReadNodesFile(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	urls, err := parseNodesFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return urls, nil
}

func parseNodesFile(file io.Reader) (urls []string, err error) {
	decoded := transform.NewReader(file, textunicode.BOMOverride(encoding.Nop.NewDecoder()))
	text, err := io.ReadAll(io.LimitReader(decoded, maxNodesFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxNodesFileBytes {
		return nil, fmt.Errorf("the node list exceeds %d bytes", maxNodesFileBytes)
	}
	for line := range strings.FieldsFuncSeq(string(text), func(c rune) bool { return c == '\n' || c == '\r' }) {
		line, _, _ = strings.Cut(line, "#")
		urls = append(urls, strings.FieldsFunc(line, func(c rune) bool { return c == ',' || unicode.IsSpace(c) })...)
	}
	_, err = parseNodeURLs(urls)
	return urls, err
}

// WatchNodesFile applies the changes of the file from which Options.Nodes came, until Shutdown. While the file is invalid
// it keeps the last valid list.
func (g *Gateway) WatchNodesFile(path string) {
	// The shutdown does not wait for this goroutine, because a read can hang.
	go func() {
		applied, previous, loggedError := g.options.Nodes, g.options.Nodes, ""
		for ; g.ctx.Err() == nil; time.Sleep(nodesFileInterval) {
			urls, err := ReadNodesFile(path)
			if err == nil && slices.Equal(urls, previous) && !slices.Equal(urls, applied) {
				if err = g.SetNodes(urls); err == nil {
					applied = urls
					g.options.Logger.Info("the node list has changed", "nodes", urls)
				}
			}
			if previous = urls; err == nil {
				loggedError = ""
			} else if err.Error() != loggedError {
				loggedError = err.Error()
				g.options.Logger.Warn("keeping the previous node list", "error", err)
			}
		}
	}()
}
