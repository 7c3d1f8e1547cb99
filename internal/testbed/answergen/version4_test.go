package answergen

import (
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// A packets document cannot represent every invalid packet, so such a packet would give an answer that no verifier reproduces.
func TestVersion4PacketsAreValid(t *testing.T) {
	for index := range 200 {
		random, inputs, _ := drawQuery(1, index)
		inputs.MethodVersion, inputs.Profile.Endpoint = answer.MethodVersion4, profile.EndpointAlive
		drawVersion4Decision(random, inputs, otherDefinitionRules)
		for _, packet := range evidence.ListPackets(inputs.Sites) {
			if err := packet.Validate(); err != nil {
				t.Fatalf("query %d: %v", index, err)
			}
		}
	}
}
