package protocol

import (
	"fmt"

	"tolvera.example/oncopool/internal/platform/varint"
)

// A build speaks the protocol versions from MinVersion to Version, and every request states both.
// An addition that an older receiver may ignore needs no new version: it skips unknown messages, flags,
// CBOR fields and extension fields, fails unknown calls and operations, and takes an unknown Status for a failure.
const (
	Version    = 2
	MinVersion = 2
)

// CheckVersions returns an error unless a sender of the versions minVersion to maxVersion shares one with this build.
func CheckVersions(minVersion, maxVersion uint64) error {
	if maxVersion < MinVersion {
		return fmt.Errorf("the sender has protocol version %d, but this node needs at least %d", maxVersion, MinVersion)
	}
	if minVersion > Version {
		return fmt.Errorf("the sender needs protocol version %d, but this node has at most %d", minVersion, Version)
	}
	return nil
}

// indexNameTag is the extension field of each of Value.IndexNames.
const indexNameTag = 2

// extensions holds the fields that follow the fixed ones of a Request or Reply. Each is a numeric tag and a byte string.
type extensions struct {
	indexNames []string
}

func appendExtensions(buffer []byte, fields extensions) []byte {
	for _, indexName := range fields.indexNames {
		buffer = varint.AppendBytes(append(buffer, indexNameTag), indexName)
	}
	return buffer
}

func (d *decoder) readExtensions() (fields extensions) {
	for d.Len() > 0 {
		if tag, data := d.ReadUint(), d.ReadBytes(); tag == indexNameTag {
			fields.indexNames = append(fields.indexNames, string(data))
		}
	}
	return fields
}
