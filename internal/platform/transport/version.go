package transport

import "strconv"

// The network versions that this release supports. Each has one protocol and one set of stored formats.
// A release keeps the newest version of the release before it. See docs/upgrades.md.
const (
	OldestVersion = 5
	NewestVersion = 6
)

// ListProtocols returns the ALPN names of the versions from NewestVersion down to oldestVersion.
func ListProtocols(oldestVersion int) (names []string) {
	for version := NewestVersion; version >= oldestVersion; version-- {
		names = append(names, ProtocolPrefix+strconv.Itoa(version))
	}
	return names
}
