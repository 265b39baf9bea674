package harness

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
)

// getSocketName returns an abstract Unix socket address, because a path in Directory may be too long for one.
func (n *Node) getSocketName() string {
	return fmt.Sprintf("@plenum-%x", sha256.Sum256([]byte(n.Directory)))
}

// Scrub makes the node verify all of its own content on disk, and returns the number of records and digests that it
// newly found damaged. The binary needs the tag testhooks.
func (n *Node) Scrub() (damagedCount int, err error) {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", n.getSocketName())
	}
	client := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}, Timeout: waitTimeout}
	response, err := client.Get("http://replica/scrub")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("scrub %s: %s", n.Config.Name, body)
	}
	return strconv.Atoi(string(body))
}
