package overlay

// GreetingText is the payload of the message that NextRelease adds, which a site writes to its log.
const GreetingText = "greeting of the next release"

// NextRelease stands for the release after this one. It adds fields, a message in each direction
// of a site's stream, a setting, and a format of a site's state files that needs network version 7.
var NextRelease = []Patch{
	{"internal/platform/transport/version.go", "NewestVersion = 6", "NewestVersion = 7"},
	{"internal/platform/wire/coordinator.go", "return appendTrailingDelay(varint.AppendBytes(buffer, gather.Body), gather.NetworkQueueingDelay)",
		"return append(appendTrailingDelay(varint.AppendBytes(buffer, gather.Body), gather.NetworkQueueingDelay), 7)"},
	{"internal/platform/wire/coordinator.go", "type Presence struct {", "type Presence struct {\nAdded [2]int"},
	{"internal/platform/wire/site.go", "type Registration struct {", "type Registration struct {\nAdded [2]int"},
	{"internal/platform/wire/site.go", "type RegisterRequest struct {", "type RegisterRequest struct {\nAdded [2]int"},
	{"internal/coordinator/relay/stream.go", "m.sendDefinitionState(attached.stream)",
		"m.sendDefinitionState(attached.stream)\nwire.SendOrClose(sender, 30, []byte(\"" + GreetingText + "\"))"},
	{"internal/site/streams.go", "s.onAttach()", "s.onAttach()\n_ = opened.conn.Send(31, []byte{1})"},
	{"internal/site/batch.go", "if kind == wire.KindDefinitionState", "if kind == 30 { println(string(payload)) }\nif kind == wire.KindDefinitionState"},
	{"internal/platform/config/network.go", "type Network struct {", "type Network struct {\nContact string `toml:\"contact,omitempty\"`"},
	{"internal/node/node.go", `"starting", `, `"starting", "contact", shared.Network.Contact, `},
	{"internal/site/datadir/datadir.go", "import (", "import (\n\"tolvera.example/oncopool/internal/platform/config\""},
	{"internal/site/datadir/datadir.go", "const fileFormat = 2", "const fileFormat = 3"},
	{"internal/site/datadir/datadir.go", "{fileFormat, value}", "{min(fileFormat, config.GetNetworkVersion()-4), value}"},
}
