package main

import (
	"context"
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
)

// addUnknownSites puts each enrolled site that a restored store lacks on the roster.
func addUnknownSites(ctx context.Context, command *cobra.Command, store kv.Client) error {
	directory, err := authority.Open(command.Flag("dir").Value.String())
	if err != nil {
		return err
	}
	members, err := directory.ListMembers()
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A local cluster has no members file, and no site joins it.
	} else if err != nil {
		return err
	}
	var sites []transport.Identity
	for _, member := range members {
		if member.Role == transport.RoleSite && member.EnrolmentID != nil {
			sites = append(sites, transport.Identity{Name: member.Name, Region: member.Region})
		}
	}
	addedNames, err := roster.AddUnknownSites(ctx, store, sites)
	for _, name := range addedNames {
		command.PrintErrf("The store has no catalog of %s. Queries escalate until it connects, or until `oncopool network remove %[1]s`.\n", name)
	}
	return err
}
