// Package config defines the TOML configuration files: the network file that
// every node shares, and one file per node.
package config

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/text/encoding/unicode"

	"github.com/pelletier/go-toml/v2"

	"tolvera.example/oncopool/internal/platform/durable"
)

// FormatVersion is the value of the version key in every configuration file.
const FormatVersion = 1

// Duration is a time.Duration that is written as a string such as "80ms".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a non-negative duration such as \"80ms\" or \"5s\"", text)
	}
	*d = Duration(parsed)
	return nil
}

// document is the content of one configuration file.
type document interface {
	getPaths() []*string
	Validate() error
}

// loadFile decodes and validates path. Relative paths in the file are resolved
// from the file's directory.
func loadFile(path string, target document) error {
	if err := decodeFile(path, target); err != nil {
		return err
	}
	return resolveAndValidate(path, target)
}

func resolveAndValidate(path string, target document) error {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	for _, field := range target.getPaths() {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(absolutePath), *field)
		}
	}
	if err := target.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeFile(path string, target document) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	defer file.Close()
	if err := newDecoder(file).DisallowUnknownFields().Decode(target); err != nil {
		return fmt.Errorf("%s, read as %s: %w", path, describeDocument(target), DescribeDecodeError(err))
	}
	return nil
}

// describeDocument names the kind of file, which explains the unknown keys in a file of another kind.
func describeDocument(target document) string {
	switch target.(type) {
	case *Site:
		return "a site's node.toml"
	case *Refresh:
		return "a site's " + RefreshFileName
	case *Coordinator:
		return "a coordinator's node.toml"
	case *Store:
		return "a store node's node.toml"
	}
	return "a network file"
}

var errUnknownKey = errors.New("unknown key")

// DescribeDecodeError adds the line number to an error of the TOML decoder.
func DescribeDecodeError(err error) error {
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := strict.Errors[0].Position()
		return fmt.Errorf("line %d: %w %q", line, errUnknownKey, strings.Join(strict.Errors[0].Key(), "."))
	}
	if decode, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := decode.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// WriteFile validates a *Network, *Site, *Coordinator or *Store and writes it
// to path atomically. Only the owner can read it, since proxy_url can hold a password.
func WriteFile(path string, content document) error {
	if err := content.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	data, err := toml.Marshal(content)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

var namePattern = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// ValidateName checks the name of a node, region or network. key names the
// setting in the error.
func ValidateName(key, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q must be 1 to 64 of A-Za-z0-9._- and start with a letter or digit", key, name)
	}
	return nil
}

func validateAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s %q must be HOST:PORT with a port up to 65535", key, address)
	}
	return nil
}

func validateVersion(version int) error {
	if version != FormatVersion {
		return fmt.Errorf("version is %d; this program reads version = %d", version, FormatVersion)
	}
	return nil
}

func requireValue(key, value string) error {
	if value == "" {
		return fmt.Errorf("%s is required", key)
	}
	return nil
}

// IsLoopbackAddress reports whether a HOST:PORT address is reachable only from
// the local host.
func IsLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "localhost" || net.ParseIP(host).IsLoopback())
}

func newDecoder(reader io.Reader) *toml.Decoder {
	return toml.NewDecoder(unicode.UTF8BOM.NewDecoder().Reader(reader))
}
