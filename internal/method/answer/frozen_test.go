package answer_test

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"tolvera.example/oncopool/internal/testbed/answergen"
)

// The digests of versions 2 and 3 come from the release that introduced version 3. A stored body holds a checksum of both documents.
func TestStoredRecordsAreFrozen(t *testing.T) {
	t.Parallel()
	for methodVersion, expected := range map[int]string{
		2: "f5793f4a663569d238844aa70b98ab055573f917ef63219c441d7fe706ae5947",
		3: "f72787d4ac6c7ee4256d872d0d11e1c3edb8e418bdd2e32179fb360bbba94c50",
		4: "5a00eb2dd30e797b9a0632758019c9b86bcf71e721428ab7953aac0cd2ca1236",
		5: "6ff7cb09f4e9f5847c6c05da93dc2ca10f6f3b2d60563409be2f221c34aa44f4",
	} {
		hash := sha256.New()
		for index := range 2000 {
			record := answergen.DrawRecord(methodVersion, 3, index)
			body, chunks := record.Encode()
			for _, part := range append(chunks, body) {
				hash.Write(part)
			}
		}
		if actual := hex.EncodeToString(hash.Sum(nil)); actual != expected {
			t.Errorf("method version %d: digest = %s, expected %s", methodVersion, actual, expected)
		}
	}
}
