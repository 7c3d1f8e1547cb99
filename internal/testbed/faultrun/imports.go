package faultrun

import "tolvera.example/oncopool/internal/testbed/manifest"

// ListMonthlyImports returns importCount imports at site. Of each six, the second is followed by a crash of the site,
// the fourth by a rollback of its disk, and the sixth by a crash of the site with a coordinator and a store node.
func ListMonthlyImports(site manifest.Node, importCount int) (faults []Fault) {
	crashNodes := func(r *runner, others ...manifest.Node) {
		r.kill(append(others, site)...)
		r.start(append(others, site)...)
	}
	crashes := []Fault{
		{"crash-importing-site", true, func(r *runner) { crashNodes(r) }},
		{"restore-importing-site", true, func(r *runner) { r.restoreSite(site) }},
		{"crash-one-of-each", true, func(r *runner) { crashNodes(r, r.shuffleNodes(manifest.RoleCoordinator)[0], selectAllStores(r)[0]) }},
	}
	for index := range importCount {
		faults = append(faults, Fault{"import-next-month", true, func(r *runner) { r.importNextMonth(site) }})
		if index%2 == 1 {
			faults = append(faults, crashes[index/2%len(crashes)])
		}
	}
	return faults
}
