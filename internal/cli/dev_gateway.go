package cli

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"plenum/internal/atomicfile"
	"plenum/internal/gateway"
)

const (
	devGatewayPortOffset = 90
	// devGatewayStopTimeout is for the requests in flight at Ctrl-C.
	devGatewayStopTimeout = time.Second
)

// devGateway is the gateway within the process of plenum dev.
type devGateway struct {
	listener net.Listener
	// router and log are nil before start.
	router *gateway.Gateway
	log    *os.File
}

// openDevGateway binds the port, so that a conflict is reported before any node starts.
func openDevGateway(firstNodeAddress string) (*devGateway, error) {
	host, port, _ := net.SplitHostPort(firstNodeAddress) // The configuration is valid.
	basePort, _ := strconv.Atoi(port)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(basePort+devGatewayPortOffset)))
	if err != nil {
		return nil, fmt.Errorf("gateway: %w; it needs the base port + %d", err, devGatewayPortOffset)
	}
	return &devGateway{listener: listener}, nil
}

// start serves with the certificate of the first node, if that has one, and trusts the certificate of each node.
func (g *devGateway) start(directory string, nodes []*devNode) (err error) {
	if g.log, err = os.OpenFile(filepath.Join(directory, "gateway.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	options := gateway.Options{
		TLSCertificateFile: nodes[0].settings.S3.TLSCertificateFile, TLSKeyFile: nodes[0].settings.S3.TLSKeyFile,
		NodeAuthorities: x509.NewCertPool(), Logger: slog.New(slog.NewJSONHandler(g.log, nil)),
	}
	for _, member := range nodes {
		options.Nodes = append(options.Nodes, member.getEndpoint())
		if certificates, err := os.ReadFile(member.settings.S3.TLSCertificateFile); err == nil {
			options.NodeAuthorities.AppendCertsFromPEM(certificates)
		}
	}
	if g.router, err = gateway.New(options); err != nil {
		return err
	}
	go func() {
		if err := g.router.Serve(g.listener); err != nil {
			options.Logger.Error("the gateway has stopped", "error", err)
		}
	}()
	return nil
}

func (g *devGateway) close() {
	if g.router != nil {
		ctx, cancel := context.WithTimeout(context.Background(), devGatewayStopTimeout)
		defer cancel()
		_ = g.router.Shutdown(ctx) // The nodes have stopped, so no request can succeed.
	}
	g.listener.Close()
	g.log.Close()
}

// setEndpoint points AWS_ENDPOINT_URL in the environment file to the gateway, unless the user has chosen another address
// than that of the first node.
func (g *devGateway) setEndpoint(environmentPath, firstNodeAddress string) error {
	previous, err := os.ReadFile(environmentPath)
	if err != nil {
		return err
	}
	line := regexp.MustCompile(`(?m)^(export AWS_ENDPOINT_URL=https?://)` + regexp.QuoteMeta(firstNodeAddress) + `$`)
	if text := line.ReplaceAll(previous, []byte("${1}"+g.listener.Addr().String())); !bytes.Equal(text, previous) {
		return atomicfile.WriteFile(environmentPath, text)
	}
	return nil
}
