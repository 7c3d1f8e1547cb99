// Package encryption encrypts files at rest under a node's secret, in the age format
// (https://age-encryption.org/v1). A reader returns only authenticated bytes, and
// fails on a modified or truncated file.
package encryption

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"

	"filippo.io/age"
)

const (
	filePrefix = "age-encryption.org/v1\n"
	// PrefixSize is the number of bytes that IsEncrypted needs.
	PrefixSize = len(filePrefix)
	// scryptWorkFactor is the minimum: the passphrase is a 256-bit key, which needs no stretching.
	scryptWorkFactor = 1
)

// ErrWrongKey reports a file that was encrypted under another secret or for another purpose.
var ErrWrongKey = errors.New("the file was encrypted with another secret, or its header is damaged")

// Key encrypts one kind of file.
type Key struct{ passphrase string }

// DeriveKey returns the key for purpose, such as "site backup". secret must be random, not a password.
func DeriveKey(secret []byte, purpose string) Key {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("file encryption:" + purpose))
	return Key{hex.EncodeToString(mac.Sum(nil))}
}

// IsEncrypted reports whether a file that starts with prefix was written by NewWriter.
func IsEncrypted(prefix []byte) bool { return bytes.HasPrefix(prefix, []byte(filePrefix)) }

// NewWriter encrypts to output. Close writes the last chunk, and does not close output.
func NewWriter(output io.Writer, key Key) (io.WriteCloser, error) {
	recipient, err := age.NewScryptRecipient(key.passphrase)
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(scryptWorkFactor)
	return age.Encrypt(output, recipient)
}

// NewReader decrypts input. The plaintext is complete only once Read returns io.EOF.
func NewReader(input io.Reader, key Key) (io.Reader, error) {
	identity, err := key.newIdentity()
	if err != nil {
		return nil, err
	}
	plaintext, err := age.Decrypt(input, identity)
	return plaintext, translateError(err)
}

// NewReaderAt decrypts input, which has size bytes, with random access.
func NewReaderAt(input io.ReaderAt, size int64, key Key) (*io.SectionReader, error) {
	identity, err := key.newIdentity()
	if err != nil {
		return nil, err
	}
	plaintext, plaintextSize, err := age.DecryptReaderAt(input, size, identity)
	if err != nil {
		return nil, translateError(err)
	}
	return io.NewSectionReader(plaintext, 0, plaintextSize), nil
}

func (k Key) newIdentity() (age.Identity, error) {
	identity, err := age.NewScryptIdentity(k.passphrase)
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(scryptWorkFactor)
	return identity, nil
}

func translateError(err error) error {
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return ErrWrongKey
	}
	return err
}
