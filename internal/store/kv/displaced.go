package kv

import (
	"fmt"
	"strings"
)

// DisplacedPrefix starts the key of each value that the store has replaced by another value of the same key, or by a fence.
// Client.ListIndex lists those keys. A saved value is replaced only when two histories meet after a rollback.
const DisplacedPrefix = "displaced/"

const (
	confirmedSuffix   = "/confirmed"
	unconfirmedSuffix = "/unconfirmed"
)

// FormatDisplacedKey returns the key for the value of key that has digest. isConfirmed is set if it is known to have been saved.
func FormatDisplacedKey(key string, digest []byte, isConfirmed bool) string {
	suffix := unconfirmedSuffix
	if isConfirmed {
		suffix = confirmedSuffix
	}
	return fmt.Sprintf("%s%s/%x%s", DisplacedPrefix, key, digest, suffix)
}

// ParseDisplacedKey returns the part of a result of FormatDisplacedKey that identifies the value, and its isConfirmed.
// Two nodes can differ on isConfirmed, and then both keys exist.
func ParseDisplacedKey(displacedKey string) (valueID string, isConfirmed bool) {
	return strings.CutSuffix(strings.TrimSuffix(displacedKey, unconfirmedSuffix), confirmedSuffix)
}
