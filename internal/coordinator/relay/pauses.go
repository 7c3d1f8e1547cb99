package relay

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"sync"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/wire"
)

// PausesFileName is the file in a coordinator's data_dir that holds its pauseStamps.
const PausesFileName = "site-pauses.cbor"

// pauseStamps holds the highest stamp that each site has sent with wire.KindSavePause.
type pauseStamps struct {
	// path is empty if the coordinator has no data_dir.
	path string
	// fileMutex is held across fsync, and mutex never is.
	fileMutex, mutex sync.Mutex
	stampBySite      map[string]int64
}

// LoadPauses makes r keep the sites' pauses in the file at path. It must precede AcceptSite.
func (r *Relay) LoadPauses(path string) error {
	r.pauses.path = path
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := wire.Unmarshal(content, &r.pauses.stampBySite); err != nil {
		r.Logger.Error("the copy of the sites' pauses is damaged; the sites and their other coordinators have further copies", "path", path, "error", err)
	}
	return nil
}

func (p *pauseStamps) getStamp(siteName string) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stampBySite[siteName]
}

// saveStamp takes the payload of a wire.KindSavePause, and returns nil once it is durable.
func (p *pauseStamps) saveStamp(siteName string, payload []byte) error {
	var stamp int64
	if err := wire.Unmarshal(payload, &stamp); err != nil {
		return err
	} else if p.path == "" {
		return errors.New("the coordinator has no data_dir")
	}
	p.fileMutex.Lock()
	defer p.fileMutex.Unlock()
	changed := map[string]int64{}
	maps.Copy(changed, p.stampBySite)
	changed[siteName] = max(changed[siteName], stamp)
	p.mutex.Lock()
	p.stampBySite = changed
	p.mutex.Unlock()
	return durable.WriteFile(p.path, wire.Marshal(changed), 0o600)
}
