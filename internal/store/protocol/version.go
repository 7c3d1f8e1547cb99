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

// The tags of the extension fields: each of Value.IndexNames, and Reply.LatestChosen.
const (
	indexNameTag    = 2
	latestChosenTag = 3
)

// extensions holds the fields that follow the fixed ones of a Request or Reply. Each is a numeric tag and a byte string.
type extensions struct {
	indexNames   []string
	latestChosen []byte
}

func appendExtensions(buffer []byte, fields extensions) []byte {
	for _, indexName := range fields.indexNames {
		buffer = varint.AppendBytes(append(buffer, indexNameTag), indexName)
	}
	if len(fields.latestChosen) > 0 {
		buffer = varint.AppendBytes(append(buffer, latestChosenTag), fields.latestChosen)
	}
	return buffer
}

func (d *decoder) readExtensions() (fields extensions) {
	for d.Len() > 0 {
		switch tag, data := d.ReadUint(), d.ReadBytes(); tag {
		case indexNameTag:
			fields.indexNames = append(fields.indexNames, string(data))
		case latestChosenTag:
			fields.latestChosen = data
		}
	}
	return fields
}
