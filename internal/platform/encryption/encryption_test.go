package encryption

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyAnIntactFileDecryptsAndOnlyWithItsKey(t *testing.T) {
	key, plaintext := DeriveKey([]byte("secret"), "backup"), bytes.Repeat([]byte("EGFR:L858R"), 20_000)
	var file bytes.Buffer
	writer := require.Value(NewWriter(&file, key))
	require.Value(writer.Write(plaintext))
	require.NoError(t, writer.Close())
	ciphertext := file.Bytes()
	if !IsEncrypted(ciphertext[:PrefixSize]) || IsEncrypted(plaintext) || bytes.Contains(ciphertext, plaintext[:10]) {
		t.Fatal("expected only the ciphertext to count as encrypted, and to hide the plaintext")
	}
	flipped := bytes.Clone(ciphertext)
	flipped[len(flipped)/2] ^= 1

	for name, openReader := range map[string]func([]byte, Key) (io.Reader, error){
		"NewReader": func(data []byte, key Key) (io.Reader, error) { return NewReader(bytes.NewReader(data), key) },
		"NewReaderAt": func(data []byte, key Key) (io.Reader, error) {
			return NewReaderAt(bytes.NewReader(data), int64(len(data)), key)
		},
	} {
		decryptAll := func(data []byte, key Key) ([]byte, error) {
			reader, err := openReader(data, key)
			if err != nil {
				return nil, err
			}
			return io.ReadAll(reader)
		}
		if !bytes.Equal(require.Value(decryptAll(ciphertext, key)), plaintext) {
			t.Errorf("%s returned another plaintext", name)
		}
		for _, otherKey := range []Key{DeriveKey([]byte("other"), "backup"), DeriveKey([]byte("secret"), "evidence")} {
			if _, err := decryptAll(ciphertext, otherKey); !errors.Is(err, ErrWrongKey) {
				t.Errorf("%s with another key returned %v, expected ErrWrongKey", name, err)
			}
		}
		const chunkSize, tagSize = 64 << 10, 16
		withoutLastChunk := ciphertext[:len(ciphertext)-len(plaintext)%chunkSize-tagSize]
		for index, damaged := range [][]byte{flipped, ciphertext[:len(ciphertext)-1], withoutLastChunk, plaintext} {
			if _, err := decryptAll(damaged, key); err == nil {
				t.Errorf("%s accepted damaged file %d", name, index)
			}
		}
	}
}
