package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
)

// CheckMember returns why name and its peer address cannot be an entry of [members].
func CheckMember(name, address string) error {
	if name == EnvironmentFileName {
		return fmt.Errorf("node name %q is reserved", name)
	} else if invalid := cmp.Or(checkName("name", name), checkAddress("address", address, true),
		check("address", len(address) <= maxAddressLength, "expected at most %d characters, got %d", maxAddressLength, len(address))); invalid != nil {
		return invalid
	}
	return nil
}

// maxAddressLength fits the longest host name and a port.
const maxAddressLength = 260

func (m Member) checkPort() error {
	if m.Port < 1 || m.Port > 65535-AdminPortOffset {
		return fmt.Errorf("node %q: expected a port from 1 to %d, got %d", m.Name, 65535-AdminPortOffset, m.Port)
	}
	return nil
}

// GetPeerAddress returns the address of the member's peer port, or an error if the member is invalid.
func (m Member) GetPeerAddress() (string, error) {
	if err := m.checkPort(); err != nil {
		return "", err
	}
	address := joinAddress(m.Host, m.Port+PeerPortOffset)
	return address, CheckMember(m.Name, address)
}

func (m Member) isLoopback() bool { return m.Host == "localhost" || net.ParseIP(m.Host).IsLoopback() }

// setListeners makes a member on a loopback address listen only there, and any other on all interfaces.
func (c *Config) setListeners(member Member) {
	listenHost, adminHost := "", "127.0.0.1"
	if member.isLoopback() {
		listenHost, adminHost = member.Host, member.Host
	}
	c.S3.Listen = joinAddress(listenHost, member.Port)
	c.Peer.Listen = joinAddress(listenHost, member.Port+PeerPortOffset)
	c.Admin.Listen = joinAddress(adminHost, member.Port+AdminPortOffset)
}

// DeriveMember returns the configuration of an added member with index and id, among the members with those peer addresses.
// It has the settings of c. Only a member on another host than c's gets its directories for data, too.
func (c *Config) DeriveMember(member Member, index int, id string, addresses map[string]string) *Config {
	derived, defaults := *c, getDefaults()
	derived.Name, derived.MemberIndex, derived.MemberID, derived.Members = member.Name, &index, id, addresses
	if host, _, _ := net.SplitHostPort(addresses[c.Name]); member.isLoopback() || host == member.Host {
		derived.Storage.DataDirectory, derived.Storage.BodyDirectories = defaults.Storage.DataDirectory, nil
		derived.Storage.QuarantineDirectory, derived.Audit.Directory = "", ""
	}
	derived.setListeners(member)
	return &derived
}

// FoundingMemberLine in the file of a cluster's only first member keeps it from forming a cluster by itself on an empty or old disk.
const FoundingMemberLine = "member_index = 0"

// IsOnlyFirstMember reports whether the file needs FoundingMemberLine once a member has been added.
func (c *Config) IsOnlyFirstMember() bool { return len(c.GetFirstMemberNames()) == 1 }

// MarkFoundingMember inserts FoundingMemberLine into file, which is open for writing. It keeps the file's owner, and needs no right to its directory.
func MarkFoundingMember(file *os.File) error {
	document, err := readPrivateFile(file.Name())
	if err != nil {
		return err
	}
	document = append([]byte(FoundingMemberLine+" # Other members have been added.\n"), document...)
	if _, err := file.WriteAt(document, 0); err != nil {
		return err
	}
	return errors.Join(file.Truncate(int64(len(document))), file.Sync())
}
