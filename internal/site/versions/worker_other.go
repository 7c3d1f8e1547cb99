//go:build !linux

package versions

import "os"

func getOwnExecutable() (string, error) { return os.Executable() }

func volunteerForOOMKill() {}
