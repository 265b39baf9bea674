package peer

import (
	"fmt"
	"io"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

const (
	maxHelloSize = 64 << 10
	// laneProbe names a connection that ends after its handshake. Later versions can add lanes below it.
	laneProbe replica.Lane = 255
)

// hello is the first frame in each direction. Its frame ID is versions.Max. The receiver decodes it in the lower of
// that version and its own highest, and skips the remainder, so later versions may only append fields.
type hello struct {
	versions replica.VersionRange
	names    []string
	sender   string
	// index and id are those of the sender. They are coded from replica.Version5 on.
	index int
	id    string
	// status is set if the sender has a StatusCheck.
	status *replica.StatusReply

	// Only the client sets recipient, lane and sessionID.
	recipient string
	lane      replica.Lane
	sessionID uint64
	// Only the server sets settings.
	settings []settingFingerprints

	// version is the negotiated protocol version. It is set in a received hello, and not coded.
	version int
}

// Code implements wire.Message.
func (h *hello) Code(c *wire.Codec) {
	wire.Int(c, &h.versions.Min)
	wire.SliceFunc(c, &h.names, (*wire.Codec).String)
	c.String(&h.sender)
	c.String(&h.recipient)
	wire.Int(c, &h.lane)
	c.Fixed64(&h.sessionID)
	wire.Slice(c, &h.settings)
	h.codeStatus(c, wire.Version(h.versions.Min))
	if h.status != nil {
		// A sender whose lowest version is 2 has left these out of the status.
		replica.CodeLegacy(c, &h.status.Legacy, func(legacy *replica.LegacyGossip) { legacy.Forks.Code(c) })
	}
	if c.GetVersion() >= replica.Version5 {
		h.codeStatus(c, replica.Version5)
		if wire.Int(c, &h.index); h.index < 0 || h.index >= record.MaxMembers {
			c.Fail("member index %d", h.index)
		}
		c.String(&h.id)
	}
	c.SkipRemainder()
}

// codeStatus codes status in version, and not in that of c, because a later version may add
// a field in the middle of it. A receiver that lacks the sender's lowest version refuses the sender anyway.
func (h *hello) codeStatus(c *wire.Codec, version wire.Version) {
	var encoded []byte
	if h.status != nil {
		encoded = slices.Concat(version.EncodeBuffers(nil, h.status)...)
	}
	c.Bytes(&encoded)
	if c.IsDecoding() && encoded != nil && version <= c.GetVersion() {
		h.status = new(replica.StatusReply)
		if err := version.Decode(encoded, h.status); err != nil {
			c.Fail("status: %v", err)
		}
	}
}

func (h *hello) encodeFrame() frame {
	return newFrame(uint64(h.versions.Max), wire.Version(h.versions.Max).EncodeBuffers(nil, h))
}

// newHello returns the fields that both client and server send.
func (n *Network) newHello() *hello {
	return &hello{versions: n.options.versions, names: n.options.Names, sender: n.options.Name, index: n.options.Self, id: n.options.ID}
}

// exchangeHello sends own, and returns the other side's hello if the two have a common
// version. Both sides send before they check, so both can name the cause of a refusal.
func (c *connection) exchangeHello(own *hello) (*hello, error) {
	f := own.encodeFrame()
	f.writeTo(c.plaintext)
	if err := c.plaintext.Flush(); err != nil {
		return nil, translateAlert(err)
	}
	maxVersion, size, err := c.readHeader(maxHelloSize)
	if err != nil {
		return nil, translateAlert(err)
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(c.source, payload); err != nil {
		return nil, err
	}
	return decodeHello(own, int(maxVersion), payload)
}

func decodeHello(own *hello, maxVersion int, payload []byte) (*hello, error) {
	if maxVersion < replica.MinProtocolVersion {
		return nil, fmt.Errorf("%w: the other side has protocol version %d and this node has %v: "+
			"stop all nodes, upgrade them together and start them again", ErrRefused, maxVersion, own.versions)
	}
	other := &hello{versions: replica.VersionRange{Max: maxVersion}}
	if err := wire.Version(min(maxVersion, own.versions.Max)).Decode(payload, other); err != nil {
		return nil, fmt.Errorf("%w: hello: %w", ErrRefused, err)
	}
	version, found := own.versions.SelectVersion(other.versions)
	if !found {
		return nil, fmt.Errorf("%w: %q has protocol version %v and this node has %v: upgrade the older of the two",
			ErrRefused, other.sender, other.versions, own.versions)
	}
	other.version = version
	return other, nil
}
