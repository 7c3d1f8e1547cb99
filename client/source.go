package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
)

// SourceHeader carries the digest of the input from which a submitted profile was derived.
const SourceHeader = "Oncopool-Source"

type sourceKey struct{}

// WithSource states that the profile submitted under ctx was derived from source, as by an interpretation. A repeat of the
// id with the same source returns the saved answer, also if its profile is now derived differently. The network receives only a digest.
func WithSource(ctx context.Context, source []byte) context.Context {
	digest := sha256.Sum256(source)
	return context.WithValue(ctx, sourceKey{}, hex.EncodeToString(digest[:]))
}

// GetSourceDigest returns the value of SourceHeader for a request under ctx, or "".
func GetSourceDigest(ctx context.Context) string {
	digest, _ := ctx.Value(sourceKey{}).(string)
	return digest
}
