package control

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/user"
	"strings"
)

// maxActorLength bounds the characters of a name in the audit log.
const maxActorLength = 200

type actorKey struct{}

// WithActor returns a context in which SendCommand names actor in place of GetActor. The caller has authenticated that person.
func WithActor(ctx context.Context, actor string) context.Context {
	return context.WithValue(ctx, actorKey{}, actor)
}

func selectActor(ctx context.Context) string {
	if actor, isSet := ctx.Value(actorKey{}).(string); isSet {
		return actor
	}
	return GetActor()
}

// GetActor names who runs this process, for the audit log. Every command runs under the
// site's account, so the person comes from ONCOPOOL_ACTOR or from sudo.
func GetActor() string {
	account := fmt.Sprint("uid ", os.Getuid()) // a container need not name its user
	if current, err := user.Current(); err == nil {
		account = current.Username
	}
	if person := cmp.Or(os.Getenv("ONCOPOOL_ACTOR"), os.Getenv("SUDO_USER")); person != "" {
		account = fmt.Sprintf("%.*s (as %s)", maxActorLength, person, account)
	}
	return strings.ToValidUTF8(account, "\uFFFD")
}
