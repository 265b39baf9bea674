package feed

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"plenum/internal/recycle"
	"plenum/internal/wire"
)

const (
	// serverNameSuffix follows the ID of a follower's credential in the server name that it asks for.
	serverNameSuffix = ".backup.plenum"
	dialTimeout      = 10 * time.Second
	// IdleTimeout is the time without a request after which a node closes a connection.
	IdleTimeout = MaxSnapshotAge
	// maxSessions bounds the connections of all followers to one node. Each may hold one reply.
	maxSessions = 64
	// socketBufferBytes saves a system call for each TLS record.
	socketBufferBytes = 256 << 10
	// recordBytes is the plaintext of a full TLS record.
	recordBytes     = 16 << 10
	frameHeaderSize = 4
)

var errOtherCredential = errors.New("the node does not accept the follower's credential: it has been revoked or " +
	"is from another cluster, or the node reaches no majority or runs an earlier release")

// Credential is the secret that a follower shares with the cluster, as a record among the access keys.
type Credential struct{ ID, Secret string }

// newTLSConfig returns the configuration of one side. Each side derives its own key pair and the
// other's from the secret, and accepts only that, so nothing expires, and a new peer secret changes nothing.
func newTLSConfig(credential Credential, isServer bool) (*tls.Config, error) {
	var keys [2]ed25519.PrivateKey
	for index, role := range []string{"follower", "node"} {
		seed, err := hkdf.Key(sha256.New, []byte(credential.Secret), nil, "plenum backup TLS key of the "+role, ed25519.SeedSize)
		if err != nil {
			return nil, err
		}
		keys[index] = ed25519.NewKeyFromSeed(seed)
	}
	own, other := keys[0], keys[1]
	if isServer {
		own, other = other, own
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, own.Public(), own)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		ServerName: strings.ToLower(credential.ID) + serverNameSuffix, NextProtos: []string{protocolName}, MinVersion: tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: own}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection replaces chain verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !other.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errOtherCredential
			}
			return nil
		},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}

func writeFrame(output io.Writer, buffers [][]byte) error {
	_, err := output.Write(binary.BigEndian.AppendUint32(nil, uint32(wire.GetSize(buffers))))
	for index := 0; index < len(buffers) && err == nil; index++ {
		_, err = output.Write(buffers[index])
	}
	return err
}

// readFrame returns a buffer from package recycle.
func readFrame(input io.Reader, maxSize int) (*[]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxSize {
		return nil, fmt.Errorf("%w: a frame has %d bytes; the limit is %d", wire.ErrMalformed, size, maxSize)
	}
	frame := recycle.GetBuffer(size)
	_, err := io.ReadFull(input, *frame)
	return frame, err
}

// Server accepts followers on a peer port. It implements peer.GuestServer.
type Server struct {
	Service      *Service
	sessionCount atomic.Int32
}

func getFollowerID(serverName string) string {
	return strings.ToUpper(strings.TrimSuffix(serverName, serverNameSuffix))
}

// IsGuest reports whether hello is that of a follower.
func (s *Server) IsGuest(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedProtos, protocolName)
}

// GetTLSConfig fails unless hello names a follower's credential.
func (s *Server) GetTLSConfig(ctx context.Context, hello *tls.ClientHelloInfo) (*tls.Config, error) {
	id := getFollowerID(hello.ServerName)
	secret, err := s.Service.Catalog.GetFollowerSecret(ctx, id)
	if err != nil {
		return nil, err
	}
	return newTLSConfig(Credential{id, secret}, true)
}

// ServeConnection answers the requests of an authenticated follower until the connection fails. flush follows each reply.
// A connection whose credential has been revoked gets one reply, and takes no slot from the other followers.
func (s *Server) ServeConnection(ctx context.Context, conn *tls.Conn, flush func() error) {
	session := s.Service.NewSession(getFollowerID(conn.ConnectionState().ServerName))
	defer session.Close()
	refusal, timeout := session.checkCredential(ctx), dialTimeout
	if refusal == nil {
		defer s.sessionCount.Add(-1)
		if s.sessionCount.Add(1) > maxSessions {
			refusal = fmt.Errorf("the node already has %d connections of followers", maxSessions)
		}
	}
	output := bufio.NewWriterSize(conn, recordBytes)
	for ; conn.SetReadDeadline(time.Now().Add(timeout)) == nil; timeout = IdleTimeout {
		request, err := readFrame(conn, maxRequestBytes)
		if err != nil {
			return
		}
		var reply [][]byte
		if refusal != nil {
			reply = encodeError(refusal)
		} else {
			callContext, cancel := context.WithTimeout(ctx, contentTimeout)
			reply = session.Serve(callContext, *request)
			cancel()
		}
		if writeFrame(output, reply) != nil || output.Flush() != nil || flush() != nil {
			return
		} else if refusal != nil || reply[0][0] == statusRevoked {
			_ = conn.SetReadDeadline(time.Now().Add(time.Second))
			_, _ = conn.Read(make([]byte, 1)) // The close resets the connection, which could discard the reply.
			return
		}
		recycle.PutBuffer(request)
	}
}

// bufferedConn reads ciphertext in large pieces, and fails a read that makes no progress.
type bufferedConn struct {
	net.Conn
	input *bufio.Reader
}

func (c *bufferedConn) Read(data []byte) (int, error) {
	if c.input.Buffered() == 0 {
		if err := c.SetReadDeadline(time.Now().Add(callTimeout)); err != nil {
			return 0, err
		}
	}
	return c.input.Read(data)
}

type tlsTransport struct {
	conn   *tls.Conn
	output *bufio.Writer
	reply  *[]byte
}

// Dial opens a session on the peer port at address.
func Dial(ctx context.Context, address string, credential Credential) (Transport, error) {
	config, err := newTLSConfig(credential, false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(&bufferedConn{plain, bufio.NewReaderSize(plain, socketBufferBytes)}, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = plain.Close()
		if errors.As(err, new(tls.RecordHeaderError)) {
			err = fmt.Errorf("%w; is that the node's peer port?", err)
		} else if alert, isAlert := errors.AsType[*net.OpError](err); isAlert && alert.Op == "remote error" {
			err = errOtherCredential
		}
		return nil, err
	}
	return &tlsTransport{conn: conn, output: bufio.NewWriterSize(conn, recordBytes)}, nil
}

func (t *tlsTransport) RoundTrip(ctx context.Context, request [][]byte) (_ []byte, err error) {
	defer context.AfterFunc(ctx, func() { _ = t.conn.NetConn().Close() })()
	t.releaseReply()
	if err = writeFrame(t.output, request); err == nil {
		err = t.output.Flush()
	}
	if err == nil {
		t.reply, err = readFrame(t.conn, maxReplyBytes)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, err
	}
	return *t.reply, nil
}

func (t *tlsTransport) releaseReply() {
	if t.reply != nil {
		recycle.PutBuffer(t.reply)
		t.reply = nil
	}
}

func (t *tlsTransport) Close() error {
	t.releaseReply()
	return t.conn.NetConn().Close()
}
