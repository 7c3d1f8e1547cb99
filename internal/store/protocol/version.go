package protocol

import "fmt"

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

// indexNameTag is the extension field of each of Request.IndexNames.
const indexNameTag = 2

// readExtensions reads the fields that follow the fixed ones of a Request or Reply, and returns those of indexNameTag.
// Each is a numeric tag and a byte string.
func (d *decoder) readExtensions() (indexNames []string) {
	for d.Len() > 0 {
		if tag, data := d.ReadUint(), d.ReadBytes(); tag == indexNameTag {
			indexNames = append(indexNames, string(data))
		}
	}
	return indexNames
}
