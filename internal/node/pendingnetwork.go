package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tolvera.example/oncopool/internal/platform/durable"
)

// pendingMarkerPrefix precedes a digest in the name of a file in data_dir. The file is empty, so that a full disk can take it.
const pendingMarkerPrefix = "pending-network-"

var errPendingSinceRestart = errors.New("it could not be stored before the restart, and the authority has not sent it again")

// pendingNetwork remembers, also across restarts, a network file that the other nodes use and this node could not store.
type pendingNetwork struct {
	directory string
	// digest identifies that file, and cause says why it was not stored. Both are zero if there is none.
	digest string
	cause  error
	// isUnsaved is set while the markers in directory may differ from digest.
	isUnsaved bool
}

func loadPendingNetwork(directory string) (pendingNetwork, error) {
	digests, err := listPendingDigests(directory)
	// A crash can leave two markers. Their concatenation matches no file, so the authority decides.
	pending := pendingNetwork{directory: directory, digest: strings.Join(digests, "")}
	if pending.digest != "" {
		pending.cause = errPendingSinceRestart
	}
	return pending, err
}

func listPendingDigests(directory string) (digests []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if digest, isMarker := strings.CutPrefix(entry.Name(), pendingMarkerPrefix); isMarker {
			digests = append(digests, digest)
		}
	}
	return digests, err
}

func formatDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// update takes the results of authority.Client.GetNetworkFile and the content of the node's own file.
// It returns an error while the node lacks the file of the other nodes.
func (p *pendingNetwork) update(sentContent []byte, storeErr error, ownContent []byte) error {
	previousDigest := p.digest
	if sentContent != nil {
		p.digest, p.cause = formatDigest(sentContent), storeErr
	}
	if p.cause == nil || p.digest == formatDigest(ownContent) {
		p.digest, p.cause = "", nil
	}
	var saveErr error
	if p.isUnsaved || p.digest != previousDigest {
		saveErr = p.saveMarker()
		p.isUnsaved = saveErr != nil
	}
	if p.cause == nil {
		return nil // A marker that remains only delays the next start.
	}
	return errors.Join(p.cause, saveErr)
}

func (p *pendingNetwork) saveMarker() error {
	if p.digest != "" {
		if err := durable.CreateMarker(filepath.Join(p.directory, pendingMarkerPrefix+p.digest)); err != nil {
			return err
		}
	}
	digests, err := listPendingDigests(p.directory)
	for _, digest := range digests {
		if digest != p.digest {
			err = errors.Join(err, durable.RemoveMarker(filepath.Join(p.directory, pendingMarkerPrefix+digest)))
		}
	}
	return err
}
