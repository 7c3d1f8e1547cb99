package officerpage

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// attributes holds pairs of a name and a value.
type attributes []string

// newElement returns the element "TAG" or "TAG.CLASS...". Each of content is attributes, a node, a slice of nodes, or a string,
// which stays text. Package html/template would add 9 MB to the program, and its initialization to every site.
func newElement(selector string, content ...any) *html.Node {
	tag, classes, _ := strings.Cut(selector, ".")
	element := &html.Node{Type: html.ElementNode, Data: tag}
	if classes != "" {
		content = append(content, attributes{"class", strings.ReplaceAll(classes, ".", " ")})
	}
	for _, item := range content {
		var children []*html.Node
		switch item := item.(type) {
		case attributes:
			for pair := range slices.Chunk(item, 2) {
				element.Attr = append(element.Attr, html.Attribute{Key: pair[0], Val: pair[1]})
			}
		case string:
			children = []*html.Node{{Type: html.TextNode, Data: item}}
		case *html.Node:
			children = []*html.Node{item}
		case []*html.Node:
			children = item
		default:
			panic(fmt.Sprintf("content of <%s> has type %T", tag, item))
		}
		for _, child := range children {
			if child != nil {
				element.AppendChild(child)
			}
		}
	}
	return element
}

// includeIf returns node, or nil, which newElement skips.
func includeIf(condition bool, node *html.Node) *html.Node {
	if !condition {
		return nil
	}
	return node
}

func newCard(title string, content ...any) *html.Node {
	return newElement("section.card", append([]any{newElement("h2", title)}, content...)...)
}

func newHint(text string) *html.Node { return newElement("p.hint", text) }

func newHiddenField(name, value string) *html.Node {
	return newElement("input", attributes{"type", "hidden", "name", name, "value", value})
}

// newForm returns a form that posts to path within the session of r.
func newForm(r *http.Request, path string, content ...any) *html.Node {
	return newElement("form", append(content, attributes{"method", "post", "action", path, "autocomplete", "off"}, newHiddenField(csrfField, getSession(r).csrfToken))...)
}

// newField returns a labelled input with its submit button. inputAttributes starts with the name.
func newField(label, buttonLabel string, inputAttributes ...string) *html.Node {
	return newElement("div.field", newElement("label", label, newElement("input", attributes(inputAttributes))), newElement("button", buttonLabel))
}

func newCheckbox(label string, inputAttributes ...string) *html.Node {
	return newElement("label.checkbox", newElement("input", attributes{"type", "checkbox"}, attributes(inputAttributes)), label)
}

// newFacts takes pairs of a term and its value.
func newFacts(pairs ...string) *html.Node {
	var items []*html.Node
	for pair := range slices.Chunk(pairs, 2) {
		items = append(items, newElement("dt", pair[0]), newElement("dd", pair[1]))
	}
	return newElement("dl", items)
}

func newTable(headings []string, rows [][]any) *html.Node {
	var headingCells, rowElements []*html.Node
	for _, heading := range headings {
		headingCells = append(headingCells, newElement("th", heading))
	}
	for _, row := range rows {
		var cells []*html.Node
		for _, value := range row {
			cells = append(cells, newElement("td", value))
		}
		rowElements = append(rowElements, newElement("tr", cells))
	}
	return newElement("table", newElement("thead", newElement("tr", headingCells)), newElement("tbody", rowElements))
}

// formatCount separates the thousands of a count that is not negative.
func formatCount[Count int | int32 | uint64](count Count) string {
	if count < 1000 {
		return fmt.Sprint(count)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}

// noticeLevel is a class of the style sheet.
type noticeLevel string

const (
	noticeSuccess noticeLevel = "success"
	noticeCaution noticeLevel = "caution"
	noticeDanger  noticeLevel = "danger"
)

type notice struct {
	level noticeLevel
	text  string
}

func listWarnings(texts []string) (notices []notice) {
	for _, text := range texts {
		notices = append(notices, notice{noticeCaution, text})
	}
	return notices
}

func newNotice(n notice) *html.Node {
	role := "status"
	if n.level == noticeDanger {
		role = "alert"
	}
	return newElement("p.notice."+string(n.level), attributes{"role", role}, n.text)
}

func newErrorNotice(err error) *html.Node {
	if err == nil {
		return nil
	}
	return newNotice(notice{noticeDanger, err.Error()})
}

func (p *page) writeError(w http.ResponseWriter, r *http.Request, statusCode int, err error) {
	p.writeDocument(w, r, statusCode, "Error", newErrorNotice(err))
}

// writeDocument names the site only to a signed-in officer.
func (p *page) writeDocument(w http.ResponseWriter, r *http.Request, statusCode int, title string, content ...any) {
	header := newElement("header", newElement("h1", "oncopool privacy office"))
	if current := getSession(r); current != nil {
		navigation := newElement("nav")
		for _, link := range [][2]string{{"/", "Overview"}, {"/catalog", "Catalog"}, {"/summary", "Monthly summary"}} {
			linkAttributes := attributes{"href", link[0]}
			if link[1] == title {
				linkAttributes = append(linkAttributes, "aria-current", "page")
			}
			navigation.AppendChild(newElement("a", linkAttributes, link[1]))
		}
		header.AppendChild(navigation)
		header.AppendChild(newForm(r, "/sign-out", cmp.Or(current.officer.Name, current.officer.Subject)+" at "+p.Site.Name, newElement("button", "Sign out")))
	}
	document := &html.Node{Type: html.DocumentNode}
	document.AppendChild(&html.Node{Type: html.DoctypeNode, Data: "html"})
	document.AppendChild(newElement("html", attributes{"lang", "en"},
		newElement("head", newElement("title", title+" · oncopool privacy office"),
			newElement("meta", attributes{"name", "viewport", "content", "width=device-width, initial-scale=1"}),
			newElement("link", attributes{"rel", "stylesheet", "href", "/style.css"})),
		newElement("body", header, newElement("main", content...))))
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(statusCode)
	_ = html.Render(w, document) // a failed write means that the browser has disconnected
}
