package mcode

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"unicode"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"tolvera.example/oncopool/internal/ingest/review"
)

// maxBundleDepth is the limit on bundles nested in bundles.
const maxBundleDepth = 4

// entry is what a Collector takes from one resource, Bundle or other JSON document.
type entry struct {
	// resourceType is empty for a document that is not a FHIR resource.
	resourceType string
	// record is nil for a resource that no chart uses.
	record  *record
	patient *patient
	fullURL string
	// contactDate is a date on which the patient that contactSubject refers to was seen.
	contactSubject, contactDate string
	hospitalDeath               *string
	// unread holds the review items of the resource at location. possibleDeathDate is its day if one can be a death.
	unread                      []*review.Item
	location, possibleDeathDate string
	// procedureKey is the "Type/id" of a Procedure.
	procedureKey string
	page         *searchPage
	manifest     *Manifest
	warnings     []ServerWarning
}

// envelope is any resource, a Bundle or the manifest of a bulk export.
type envelope struct {
	resource
	TransactionTime  string
	Entry, Contained json.RawMessage
}

var freeEnvelopes = sync.Pool{New: func() any { return new(envelope) }}

// fastOptions give the results of encoding/json, but stop at the first error and need no validation pass.
var fastOptions = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

// unmarshal overwrites e. Elements of the same name have other types in other resources. After such a
// mismatch it decodes the remaining elements and returns the error, which matters only in a type that a chart uses.
func (e *envelope) unmarshal(document []byte) error {
	*e = (envelope{})
	if jsonv2.Unmarshal(document, e, fastOptions) == nil {
		return nil
	}
	*e = envelope{}
	return json.Unmarshal(document, e)
}

var errNotAResource = errors.New("resourceType is missing, expected a FHIR resource or Bundle")

// bundleContext is what a resource inherits from the Bundle that holds it.
type bundleContext struct {
	fullURL    string
	depth      int
	isTestData bool
}

// appendEntries decodes the JSON of one resource or of a Bundle. The last entry describes the document itself.
func (c *Collector) appendEntries(entries []entry, document []byte, parent bundleContext) ([]entry, error) {
	envelope := freeEnvelopes.Get().(*envelope)
	defer freeEnvelopes.Put(envelope)
	err := envelope.unmarshal(document)
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); err != nil && (!isMismatch || mismatch.Field == "") {
		return nil, describeJSONError(document, err)
	}
	parent.isTestData = parent.isTestData || envelope.Meta.isTestData()
	decoded := entry{resourceType: envelope.ResourceType, fullURL: parent.fullURL}
	var stated account
	switch {
	case envelope.Meta.hasLabel("SUBSETTED") && isReadType(envelope.ResourceType):
		return nil, &IncompleteError{"has a resource with the tag SUBSETTED, whose omitted elements can change its meaning"}
	case envelope.ResourceType == "Bundle":
		return c.appendBundleEntries(entries, document, parent)
	case envelope.ResourceType == "OperationOutcome":
		decoded.warnings, err = c.readOperationOutcome(document)
	case envelope.ResourceType == "" && envelope.TransactionTime != "":
		err = json.Unmarshal(document, &decoded.manifest)
	case envelope.ResourceType == "":
		if err = nil; parent.depth > 0 || envelope.Entry != nil || envelope.Subject.Reference != "" {
			err = errNotAResource
		}
	case c.readsOnlyProducts && !strings.HasPrefix(envelope.ResourceType, "Medication"):
		err = nil
	case envelope.ResourceType == "Encounter" && !parent.isTestData:
		decoded.hospitalDeath = c.readHospitalDeath(&stated, &envelope.resource)
		err = nil
	case !slices.Contains(usedResourceTypes, envelope.ResourceType):
		err = checkUnusedResourceType(envelope.ResourceType)
	default:
		hasMismatch := err != nil
		err = c.decodeUsedResource(document, envelope, parent, &decoded, &stated)
		if hasMismatch {
			concernsCancer := decoded.patient != nil || decoded.record != nil && decoded.record.concernsCancer()
			err = cmp.Or(findDecisiveMismatch(document, envelope.ResourceType, concernsCancer), err)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", envelope.ResourceType, describeJSONError(document, err))
		}
	}
	if !parent.isTestData {
		decoded.addAccount(&envelope.resource, &stated)
	}
	return append(entries, decoded), err
}

// addAccount sets the contact and the review items of item, whose account is stated.
func (e *entry) addAccount(item *resource, stated *account) {
	e.contactSubject = item.Subject.Reference
	switch date := item.getContactDate(); {
	case item.ResourceType == "Observation" && stated.hasMeaning(deathMeanings...):
	case stated.canBeDeath:
		e.possibleDeathDate = date
	default:
		e.contactDate = date
	}
	if e.unread = stated.unread; len(e.unread) > 0 {
		e.location = item.ResourceType + "/" + item.ID
	}
	if item.ResourceType == "Procedure" {
		e.procedureKey = "Procedure/" + item.ID
	}
}

func (c *Collector) decodeUsedResource(
	document []byte, envelope *envelope, parent bundleContext, decoded *entry, stated *account,
) (err error) {
	item := &envelope.resource
	if item.ResourceType == "Patient" {
		c.addExtensions(stated, item.ResourceType, "", item.Extension)
		stated.reportOtherFacts(item.ResourceType)
		decoded.patient, err = decodePatient(document, item, parent, stated)
		return err
	}
	if id, isContained := strings.CutPrefix(item.MedicationReference.Reference, "#"); isContained {
		medication := findContained(envelope.Contained, id)
		item.MedicationCodeableConcept, item.Ingredient = medication.Code, medication.Ingredient
	}
	if id, isContained := strings.CutPrefix(item.Specimen.Reference, "#"); isContained {
		specimen := findContained(envelope.Contained, id)
		item.Collection, item.Type, item.AccessionIdentifier = specimen.Collection, specimen.Type, specimen.AccessionIdentifier
		item.Specimen.Reference, item.Specimen.localID = "", id // The id of a contained resource identifies nothing outside its container.
		if specimen.Identifier != nil {
			item.Specimen.Identifier = specimen.Identifier
		}
	}
	item.inlineReasons(envelope.Contained)
	item.addContainedOrders(envelope.Contained)
	if err := item.checkPairSize(); err != nil {
		return err
	}
	decoded.record, err = c.newRecord(item, parent, stated)
	return err
}

var usedResourceTypes = []string{
	"Observation", "Patient", "Condition", "Medication", "MedicationRequest", "MedicationAdministration", "MedicationStatement", "Specimen", "Bundle",
	"Procedure",
}

// isReadType also covers Encounters, which give only a last contact and a death in hospital.
func isReadType(resourceType string) bool {
	return resourceType == "Encounter" || slices.Contains(usedResourceTypes, resourceType)
}

// checkUnusedResourceType refuses a name that FHIR does not allow, because skipping its resource could lose a finding.
func checkUnusedResourceType(name string) error {
	isNotLetter := func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLetter(r) }
	if strings.ContainsFunc(name, isNotLetter) || slices.ContainsFunc(usedResourceTypes, func(used string) bool { return strings.EqualFold(used, name) }) {
		return fmt.Errorf(`resourceType %.64q is not a FHIR type, expected an exact name such as "Observation"`, name)
	}
	return nil
}

func (c *Collector) appendBundleEntries(entries []entry, document []byte, parent bundleContext) ([]entry, error) {
	parent.depth++
	if parent.depth > maxBundleDepth {
		return nil, fmt.Errorf("bundle nesting exceeds the limit of %d levels", maxBundleDepth)
	}
	var bundle struct {
		Total int `json:"total"`
		Link  []struct{ Relation, URL string }
		Entry []struct {
			FullURL  string
			Resource json.RawMessage
			Search   struct{ Mode string }
			Request  struct{ Method string }
			Response struct{ Status string }
		} `json:"entry"`
	}
	if err := json.Unmarshal(document, &bundle); err != nil {
		return nil, describeJSONError(document, err)
	}
	page := &searchPage{total: bundle.Total}
	firstURL := ""
	for _, link := range bundle.Link {
		switch link.Relation {
		case "first":
			firstURL = link.URL
		case "self":
			page.selfURL = link.URL
		case "next":
			page.nextURL, page.hasNext = link.URL, true
		case "previous", "prev":
			page.hasPrevious = true
		}
	}
	page.isLater = isLaterPage(page.selfURL, firstURL)
	for index, item := range bundle.Entry {
		if item.Request.Method == http.MethodDelete || item.Response.Status >= "400" {
			return nil, &IncompleteError{fmt.Sprintf("has a deletion or a failed request in entry[%d]", index)}
		}
		if item.Resource == nil {
			continue
		}
		parent.fullURL = item.FullURL
		var err error
		if entries, err = c.appendEntries(entries, item.Resource, parent); err != nil {
			return nil, fmt.Errorf("entry[%d]: %w", index, err)
		}
		page.countEntry(entries[len(entries)-1].resourceType, item.Search.Mode)
	}
	return append(entries, entry{resourceType: "Bundle", page: page}), nil
}

// findContained returns the contained resource id, or the empty resource.
func findContained(encoded json.RawMessage, id string) *resource {
	contained := decodeList[resource](encoded)
	if index := slices.IndexFunc(contained, func(item resource) bool { return item.ID == id }); index >= 0 {
		return &contained[index]
	}
	return &resource{}
}

func describeJSONError(document []byte, err error) error {
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := strings.TrimPrefix(strings.TrimPrefix(mismatch.Field, "resource."), "codedValue.") // the names of the embedded structs
		return fmt.Errorf("%s is a JSON %s, which FHIR R4 does not allow there", cmp.Or(field, "the document"), mismatch.Value)
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d of %d: %w", syntax.Offset, len(document), err)
	}
	return err
}
