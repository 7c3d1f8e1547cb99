package roster

import (
	"context"
	"strings"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// A restored store lacks the sites that joined or returned after its backup, and coverage would ignore them while they are offline.

// isUnknown reports whether a site is off the roster, but has not said so since the restore with restoreID.
func isUnknown(registration *wire.Registration, exists bool, restoreID uint64) bool {
	return !exists || registration.HasLeft && registration.RestoreID < restoreID
}

// HaveSitesConfirmed reports whether each site on the roster and each of enrolled has stated its registration since the latest restore.
func (r *Roster) HaveSitesConfirmed(enrolled []transport.Identity) bool {
	for _, site := range r.Sites {
		if !site.IsCatalogCurrent {
			return false
		}
	}
	for _, identity := range enrolled {
		if site := r.FindSite(identity.Name); site == nil || site.RestoreID < r.restoreID {
			return false
		}
	}
	return true
}

// AddUnknownSites puts each of enrolled on the roster, with an unknown bound, unless it has stated since the latest restore that it is off it.
func AddUnknownSites(ctx context.Context, store kv.Client, enrolled []transport.Identity) (addedNames []string, err error) {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	restoreID := getRestoreID(directory)
	for _, site := range enrolled {
		register, exists := directory.Registers[siteKeyPrefix+site.Name]
		if mirrored, _ := decodeRegistration(register.Data); !isUnknown(&mirrored, exists, restoreID) {
			continue
		}
		var isAdded bool
		_, err := updateRegistration(ctx, store, site.Name, func(current *wire.Registration, exists bool) {
			isAdded = isUnknown(current, exists, restoreID)
			if isAdded {
				current.Format, current.Region, current.HasLeft, current.IsRemoved = registrationFormat, site.Region, false, false
			}
		})
		if err != nil {
			return addedNames, err
		}
		if isAdded {
			addedNames = append(addedNames, site.Name)
		}
	}
	return addedNames, nil
}

// ListRegisteredNames returns the name of each site that has a registration, also one that has left.
func ListRegisteredNames(ctx context.Context, store kv.Client) (names []string, err error) {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	for key := range directory.Registers {
		if name, isSite := strings.CutPrefix(key, siteKeyPrefix); isSite {
			names = append(names, name)
		}
	}
	return names, nil
}
