package node

import (
	"fmt"
	"net"

	"plenum/internal/config"
)

// listeners holds the three ports of a node.
type listeners struct{ s3, peer, admin net.Listener }

func openListeners(settings *config.Config) (*listeners, error) {
	var opened listeners
	for _, port := range []struct {
		key, address string
		listener     *net.Listener
	}{
		{"s3.listen", settings.S3.Listen, &opened.s3},
		{"peer.listen", settings.Peer.Listen, &opened.peer},
		{"admin.listen", settings.Admin.Listen, &opened.admin},
	} {
		var err error
		if *port.listener, err = net.Listen("tcp", port.address); err != nil {
			opened.close()
			return nil, fmt.Errorf("%s: %w", port.key, err)
		}
	}
	return &opened, nil
}

// close closes the listeners that their servers have not closed already.
func (l *listeners) close() {
	for _, listener := range []net.Listener{l.s3, l.peer, l.admin} {
		if listener != nil {
			listener.Close()
		}
	}
}

// CheckPorts returns an error that names the first of a node's ports that cannot be bound.
func CheckPorts(settings *config.Config) error {
	opened, err := openListeners(settings)
	if err == nil {
		opened.close()
	}
	return err
}
