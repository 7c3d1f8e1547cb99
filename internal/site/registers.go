package site

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/ledger"
)

const (
	// registerFormat 2 only adds fields to format 1.
	registerFormat = 2
	// settingsSizeStep hides the number of withdrawn patients in the register's size.
	settingsSizeStep = 2048
)

var errSwapConflict = errors.New("the register changed since it was read")

// sealedRegister is one of the site's private registers in the store. Its value
// is encrypted with a key that only the site holds.
type sealedRegister[Value any] struct {
	streams *streams
	name    string
	timeout time.Duration
	aead    cipher.AEAD
	// sizeStep is the multiple to which the value is padded, or 0.
	sizeStep int
}

type sealedValue[Value any] struct {
	Format  int
	Value   Value
	Padding []byte
}

func newBudgetRegister(streams *streams, secret []byte) ledger.Register {
	return &sealedRegister[ledger.Reservation]{streams, "budget", storeCallTimeout, newRegisterCipher(secret), 0}
}

func newSettingsRegister(streams *streams, secret []byte) *sealedRegister[control.Settings] {
	return &sealedRegister[control.Settings]{streams, "settings", uploadTimeout, newRegisterCipher(secret), settingsSizeStep}
}

func newRegisterCipher(secret []byte) cipher.AEAD {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("site:register key"))
	block, err := aes.NewCipher(mac.Sum(nil))
	if err != nil {
		panic(err) // a SHA-256 digest is a valid key
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // block is AES
	}
	return aead
}

// Load returns the value and its version, which are zero if the register is absent.
func (r *sealedRegister[Value]) Load(ctx context.Context) (value Value, version uint64, err error) {
	state, err := callStore[wire.RegisterState](ctx, r.streams, r.timeout, wire.KindReadRegister, wire.RegisterName{Name: r.name})
	if err != nil || state.Version == 0 {
		return value, 0, err
	}
	plaintext, err := r.aead.Open(nil, nil, state.Data, []byte(r.name))
	if err != nil {
		return value, 0, fmt.Errorf("%w: secret_file does not decrypt the site's %s register; restore the original file", node.ErrNeedsOperator, r.name)
	}
	var sealed sealedValue[Value]
	if err := wire.Unmarshal(plaintext, &sealed); err != nil {
		return value, 0, err
	}
	if sealed.Format < 1 || sealed.Format > registerFormat {
		return value, 0, fmt.Errorf("%w: the %s register has format %d, expected 1 to %d", node.ErrNeedsOperator, r.name, sealed.Format, registerFormat)
	}
	return sealed.Value, state.Version, nil
}

// CompareAndSwap returns the new version. After an error its outcome is unknown.
func (r *sealedRegister[Value]) CompareAndSwap(ctx context.Context, expectedVersion uint64, value Value) (uint64, error) {
	sealed := sealedValue[Value]{Format: registerFormat, Value: value}
	if r.sizeStep > 0 {
		sealed.Padding = make([]byte, r.sizeStep-len(wire.Marshal(sealed))%r.sizeStep)
	}
	data := r.aead.Seal(nil, nil, wire.Marshal(sealed), []byte(r.name))
	request := wire.SwapRequest{Name: r.name, ExpectedVersion: expectedVersion, Data: data}
	state, err := callStore[wire.RegisterState](ctx, r.streams, r.timeout, wire.KindSwapRegister, request)
	if err == nil && !state.IsSwapped {
		err = errSwapConflict
	}
	return state.Version, err
}
