package drug

import "strings"

// AppendAfterValues appends the values of a profile's "after" that an earlier course with d meets: its name and its
// class. A supportive drug meets none, and a class of unrelated drugs, such as other_targeted, is no value.
func (d Drug) AppendAfterValues(values []string) []string {
	if d.IsSupportive() {
		return values
	}
	if !d.IsUnspecified() {
		values = append(values, d.Name)
	}
	if d.Class != "" && !strings.HasPrefix(d.Class, "other_") {
		values = append(values, d.Class)
	}
	return values
}
