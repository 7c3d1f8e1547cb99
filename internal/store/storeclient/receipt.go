package storeclient

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"tolvera.example/oncopool/internal/store/kv"
)

// A receipt is a client's watermark without its registers, which a node that is not trusted can keep. It is encrypted
// with a key in the store, so its holder can neither read nor forge it. One receipt therefore proves a rollback.

// receiptKeyName is beside witnessKeyPrefix, for the same reason.
const (
	receiptKeyName  = "quota//receipt-key"
	receiptKeyBytes = 32
)

// ErrInvalidReceipt reports a receipt that this store's key does not decrypt.
var ErrInvalidReceipt = errors.New("the receipt is not from this store")

// Receipts issues and verifies the receipts of a client. It is safe for concurrent use.
type Receipts struct {
	client *Client
	cipher cipher.AEAD
}

// OpenReceipts reads the store's receipt key, which the first caller creates.
func (c *Client) OpenReceipts(ctx context.Context) (*Receipts, error) {
	register, err := kv.UpdateRegister(ctx, c, receiptKeyName, func(data []byte) ([]byte, error) {
		if len(data) > 0 {
			return nil, nil
		}
		key := make([]byte, receiptKeyBytes)
		_, err := rand.Read(key)
		return key, err
	})
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(register.Data)
	if err != nil {
		return nil, fmt.Errorf("register %q: %w", receiptKeyName, err)
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &Receipts{c, aead}, err
}

// IssueReceipt returns a receipt for the client's latest writes, or nil if there are none or previous, which may be nil, covers them.
func (r *Receipts) IssueReceipt(previous []byte) []byte {
	current, directory := r.client.guard.getWatermark()
	if directory == nil || current.LatestKey == nil && current.Witness.Version == 0 {
		return nil
	}
	encoded, _ := json.Marshal(current) // The type has nothing that fails.
	if covered, err := r.cipher.Open(nil, nil, previous, nil); err == nil && string(covered) == string(encoded) {
		return nil
	}
	return r.cipher.Seal(nil, nil, encoded, nil)
}

// VerifyReceipt raises kv.RestoreKey if the store has lost a write of receipt and does not know it.
func (r *Receipts) VerifyReceipt(ctx context.Context, receipt []byte) (isLost bool, err error) {
	var expected watermark
	if encoded, err := r.cipher.Open(nil, nil, receipt, nil); err != nil || json.Unmarshal(encoded, &expected) != nil {
		return false, ErrInvalidReceipt
	}
	return r.client.verifyWatermark(ctx, &expected)
}
