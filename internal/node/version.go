package node

import "runtime/debug"

// releaseVersion is set by the linker in a release build.
var releaseVersion string

// GetVersion returns the release's version, or else the one that the Go toolchain
// recorded in the binary: a tag, or a pseudo-version with the commit.
func GetVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
