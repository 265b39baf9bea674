package replica

import "fmt"

// A change to the encoding or meaning of any message raises ProtocolVersion, and applies only where
// wire.Codec.GetVersion or Transport.GetProtocolVersion is at least the new version. Raising MinProtocolVersion
// ends rolling upgrades from the releases that have no higher version.
const (
	ProtocolVersion    = 5
	MinProtocolVersion = 4
)

// Version5 is the protocol version, and the cluster version, of the first release with disk format 4.
//
// The cluster version is a protocol version that every member supports. It is stored in the gossip, and never falls.
// It is 0 until an upgrade to Version5 has finished. A behavior or an encoding that an earlier release cannot
// follow needs LocalReader.GetClusterVersion to be at least the version that introduced it.
const Version5 = 5

// VersionRange is an inclusive range of protocol versions, which are at most 255.
type VersionRange struct{ Min, Max int }

// SupportedVersions has the versions that this program implements.
var SupportedVersions = VersionRange{Min: MinProtocolVersion, Max: ProtocolVersion}

// Contains reports whether version is in r.
func (r VersionRange) Contains(version int) bool { return r.Min <= version && version <= r.Max }

// SelectVersion returns the highest version that is in both r and other, if there is one.
func (r VersionRange) SelectVersion(other VersionRange) (version int, found bool) {
	version = min(r.Max, other.Max)
	return version, r.Contains(version) && other.Contains(version)
}

func (r VersionRange) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Max)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}
