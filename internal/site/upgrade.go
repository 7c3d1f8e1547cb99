package site

import (
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

// secondTargetNetworkVersion is the network version from which an import sets cohort.Source.ExcludesSecondTargets.
const secondTargetNetworkVersion = 3

// listUpgradeWarnings names what the hospital must repeat after an upgrade. head and current are nil while they are unknown.
func listUpgradeWarnings(head *versions.Head, current *control.Settings, networkVersion int) (warnings []string) {
	var lastImport versions.ImportRecord
	if head != nil && len(head.Imports) > 0 {
		lastImport = head.Imports[len(head.Imports)-1]
	}
	switch {
	case head == nil:
	case lastImport.NetworkVersion == 0:
		warnings = append(warnings, "an earlier release made the last import, and could misread courses and miss merged patients; import the latest export again")
	case lastImport.NetworkVersion < secondTargetNetworkVersion && networkVersion >= secondTargetNetworkVersion:
		warnings = append(warnings, "the last import preceded `network raise-version`, so courses that a second variant explains still count; import the latest export again")
	case !lastImport.HasBackgrounds:
		warnings = append(warnings, "the last import stored no regimens, earlier lines or ECOG, so the site counts as missing "+
			"in queries by regimen, or with `after` or `ecog`; import the latest export again")
	case lastImport.NetworkVersion < versions.LifeTableNetworkVersion &&
		networkVersion >= versions.LifeTableNetworkVersion:
		warnings = append(warnings, "the last import preceded `network raise-version`, so the site's packets "+
			"have no life tables, and count for less in consultations; import the latest export again")
	}
	if current != nil && len(current.Withdrawn) > 0 && !current.AreWithdrawalsChecked {
		warnings = append(warnings, "an earlier release could miss a withdrawn patient whose id changed or who has two ids, and such a patient is still counted, also after an import. "+
			"Repeat all withdrawals with every id that those patients have in the latest export: `oncopool site withdraw --allow-unknown --confirm-complete`")
	}
	return warnings
}
