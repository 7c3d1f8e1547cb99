package definition_test

import (
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

func TestOnlyOneDefinitionSharesItsAssessedRows(t *testing.T) {
	network, queried := definition.DefaultDefinition(), profile.Profile{CancerType: "LUAD", TherapyLevel: profile.LevelRegimen}
	if first, second := network.ListAssessedRows(queried), network.ListAssessedRows(queried); &first[0] != &second[0] {
		t.Error("two queries got different slices, so the second cannot use the cached rules of the first")
	}
	if copied := new(*network); copied.ListAssessedRows(queried)[0].RegimenLists != copied {
		t.Error("the rows of a copied definition refer to the original")
	}
}
