package profile

// MaxStratumCount limits the strata of one consultation, and so the parts of one request.
const MaxStratumCount = 12

// Role is what a stratum contributes to a consultation. Packets documents record its value.
type Role string

// The roles.
const (
	// RoleOwn has the patient's findings and line. Without a stated line, each possible line has such a stratum.
	RoleOwn Role = "own"
	// RoleAdjacentLine has the patient's findings in the other of the lines 2 and 3.
	RoleAdjacentLine Role = "adjacent_line"
	// RoleAnyLine has the patient's findings in any line.
	// A site answers it only if it has no packet for a stratum with one of the two roles above.
	RoleAnyLine Role = "any_line"
	// RoleBorrowed has the line of a stratum with RoleOwn, without its findings. Its patients include that stratum's.
	RoleBorrowed Role = "borrowed"
	// RoleOtherEndpoint is a stratum with RoleOwn under another endpoint. It gives figures, and decides nothing.
	RoleOtherEndpoint Role = "other_endpoint"
)

// HasFindings reports whether a stratum with role r matches the patient's findings under the deciding endpoint.
func (r Role) HasFindings() bool { return r == RoleOwn || r == RoleAdjacentLine || r == RoleAnyLine }

// Stratum is one of the profiles that a consultation asks for. The first one of a consultation has RoleOwn.
type Stratum struct {
	Role Role
	// Profile is canonical. That of the first stratum also has every unmatched statement, for the clinical rules.
	Profile Profile
}
