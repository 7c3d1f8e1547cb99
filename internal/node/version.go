package node

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain recorded in the
// binary: a tag, or a pseudo-version with the commit.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
