package store

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// newWritePermission returns which keys the holder of a certificate may write. Every other write is denied.
// A pattern that ends in a slash is a prefix, and any other is a whole key.
// A read completes an unfinished write of its key, so a role also needs the keys that it reads other than through the directory.
func newWritePermission(client transport.Identity) acceptor.WritePermission {
	var valuePatterns, registerPatterns []string
	switch client.Role {
	case transport.RoleCoordinator:
		valuePatterns = []string{"answer/", "catalog/", "recent/", "follow-up/", "auditor-read/" + client.Name + "/"}
		registerPatterns = []string{
			"quota/", "recent/", "site/", "coverage/", kv.DirectoryPrefix + "site/", kv.DirectoryPrefix + "auditor-read/" + client.Name, kv.RestoreKey,
			kv.DirectoryPrefix + "quota-recall/" + client.Name, "timing/", "site-history/" + client.Name, kv.DefinitionKey,
			"provider-keys/" + client.Name + "/",
		}
	case transport.RoleOperator:
		valuePatterns = []string{"auditor-read/"}
		registerPatterns = []string{"quota/", kv.DirectoryPrefix}
	default:
	}
	patternsBySpace := map[protocol.Space][]string{protocol.SpaceValue: valuePatterns, protocol.SpaceRegister: registerPatterns}
	return func(space protocol.Space, name string) bool {
		return slices.ContainsFunc(patternsBySpace[space], func(pattern string) bool {
			return name == pattern || strings.HasSuffix(pattern, "/") && strings.HasPrefix(name, pattern)
		})
	}
}
