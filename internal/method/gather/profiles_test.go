package gather

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

func TestRulesOfManyProfilesAreKeptWithinTheirByteLimit(t *testing.T) {
	var cache PacketCache
	sites := make([]evidence.SiteResult, 2000)
	useProfile := func(number, packetBytes int) *profileRules {
		rules := cache.useRules(&answer.Inputs{Sites: sites, Profile: profile.Profile{CancerType: fmt.Sprint("TYPE", number)}})
		cache.recordDecision(rules, packetBytes)
		return rules
	}
	frequent, evicted := useProfile(0, 1<<20), useProfile(1, 0)
	for number := 2; number < 20_000; number++ {
		if useProfile(number, number%100/99<<20); number%1000 == 0 && useProfile(0, 0) != frequent {
			t.Fatalf("a profile that recurs every 1,000 queries was evicted before query %d", number)
		}
	}
	cache.recordDecision(evicted, 1<<20)
	heldBytes := 0
	for _, rules := range cache.rules.Values() {
		heldBytes += rules.byteCount
	}
	if heldBytes != cache.ruleBytes || heldBytes > ruleBytesPerSite*len(sites) {
		t.Errorf("the cache holds %d bytes and counts %d, expected equal numbers of at most %d", heldBytes, cache.ruleBytes, ruleBytesPerSite*len(sites))
	}
}
