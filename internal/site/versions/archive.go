package versions

import (
	"context"
	"errors"

	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// archiveSuperseded archives the versions that precede the last published import, so that the guard's history is on the disk only
// once. No build can start from them: a refused import restarts from the published version, and the rebuild log from the last import.
func (v *Store) archiveSuperseded(ctx context.Context) error {
	lock, err := LockCommands(ctx, v.cfg)
	if err != nil {
		return err
	}
	defer lock.Close()
	head, headErr := v.ReadHead()
	current, settingsErr := control.ReadLocalSettings(v.cfg)
	if err := errors.Join(headErr, settingsErr); err != nil || !head.IsDescendantOf(current.Published) {
		return err
	}
	defer lowerGCPercent()()
	var limit uint64
	for _, record := range head.Imports {
		if record.EvidenceVersion <= current.Published.Number {
			limit = max(limit, record.EvidenceVersion)
		}
	}
	for _, name := range head.Lineage {
		if name.Number >= limit || ctx.Err() != nil {
			continue
		}
		// The audit export reports a lost or damaged version.
		err := disclosure.ArchiveFile(v.getPath(name.Number), v.Secret)
		if err != nil && !disclosure.IsLost(err) {
			return err
		}
	}
	return nil
}
