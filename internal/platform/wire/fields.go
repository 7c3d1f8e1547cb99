package wire

import "tolvera.example/oncopool/internal/platform/varint"

// skipUnknownFields ends the parsing of a message. It returns an error only if a known field was truncated.
func skipUnknownFields(reader *varint.Reader) error {
	reader.ReadRest()
	return reader.Finish()
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}
