//go:build !linux

package transport

import "time"

// SetUserTimeout has an effect on Linux only.
func (*Conn) SetUserTimeout(time.Duration) {}
