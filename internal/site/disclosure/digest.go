package disclosure

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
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
	if v.HasSections() {
		fmt.Fprintln(output, v.stored.Table.RefinementHash)
	}
	writeRecords := func(recordCount int, records iter.Seq2[uint64, []byte]) {
		fmt.Fprintln(output, recordCount)
		for hash, record := range records {
			header := binary.AppendUvarint(binary.LittleEndian.AppendUint64(output.AvailableBuffer(), hash), uint64(len(record)))
			_, _ = output.Write(append(header, record...))
		}
	}
	writeRecords(v.stored.exceptions.recordCount, v.stored.exceptions.listRecords)
	writeRecords(len(v.stored.Tallies.Hashes), v.stored.Tallies.listRecords)
	if v.HasSections() {
		writeRecords(v.stored.sections.recordCount, v.stored.sections.listRecords)
	}
	if v.stored.HasHadLifeTables {
		fmt.Fprintln(output, v.stored.LifeTableGeneration, v.stored.ReleasesWithoutLifeTable)
	}
	_ = output.Flush()
	return mac.Sum(nil)
}
