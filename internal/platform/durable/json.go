package durable

import (
	"encoding/json"
	"fmt"
	"os"
)

// ReadJSON decodes the file at path into content, and refuses it unless its "version" member is formatVersion.
func ReadJSON(path string, formatVersion int, content any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var header struct{ Version int }
	for _, target := range []any{content, &header} {
		if err := json.Unmarshal(data, target); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if header.Version != formatVersion {
		return fmt.Errorf("%s: version is %d; this program reads version %d", path, header.Version, formatVersion)
	}
	return nil
}
