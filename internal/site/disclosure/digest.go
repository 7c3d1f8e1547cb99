package disclosure

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

const releasesDigestPurpose = "releases digest"

// ComputeReleasesDigest returns a keyed hash of parentID and of what determines the version's packets:
// its definition, policy, rows and the guard's decisions. Equal builds give equal digests, unlike their files.
func (v *Version) ComputeReleasesDigest(parentID [16]byte) []byte {
	mac := hmac.New(sha256.New, deriveKey(v.key, releasesDigestPurpose))
	output := bufio.NewWriter(mac) // A write to a hash cannot fail.
	fmt.Fprintln(output, parentID, v.stored.Numbers, v.stored.DefinitionDigest, v.stored.Policy)
	for _, rows := range v.stored.Table.EndpointRows {
		fmt.Fprintln(output, len(rows), hashCourses(rows))
	}
	tables := []*recordTable{&v.stored.Exceptions, &v.stored.Tallies}
	if v.HasSections() {
		tables = append(tables, &v.stored.Sections)
		fmt.Fprintln(output, v.stored.Table.RefinementHash)
	}
	for _, table := range tables {
		fmt.Fprintln(output, len(table.Hashes))
		for index, hash := range table.Hashes {
			record := getRecord(table.Records, table.Offsets[index])
			header := binary.AppendUvarint(binary.LittleEndian.AppendUint64(output.AvailableBuffer(), hash), uint64(len(record)))
			_, _ = output.Write(append(header, record...))
		}
	}
	_ = output.Flush()
	return mac.Sum(nil)
}
