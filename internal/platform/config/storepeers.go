package config

import (
	"fmt"
	"os"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"

	"tolvera.example/oncopool/internal/platform/transport"
)

// LoadStorePeers reads only the store nodes of a network file, so that
// another invalid setting does not keep the operator from revoking a token.
func LoadStorePeers(path string) ([]transport.Peer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	defer file.Close()
	var content struct {
		Stores []StorePeer `toml:"stores"`
	}
	if err := toml.NewDecoder(unicode.UTF8BOM.NewDecoder().Reader(file)).Decode(&content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, DescribeDecodeError(err))
	}
	return (&Network{Stores: content.Stores}).ListStorePeers(), nil
}
