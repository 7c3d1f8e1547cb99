// Package document renders, stores and parses the two documents of a consultation: its answer and its packets.
//
// A document is text and lists. The text is everything that the method or the clinical rules have produced: a Record
// marshals it once, and the stored form keeps those bytes. The lists name the sites and their packets. They are most
// of the bytes and repeat between answers, so the stored form keeps them in binary, and a read renders them again.
//
// Invariants:
//
//   - A read calls no method and no clinical rule, so a change to either cannot alter a saved answer.
//   - The rendering of the lists, the stored form and dictionary.txt never change. Package answer tests stored records.
//   - The packets document holds every input of decision.Decide.
//
// Read record.go first, then lists.go and packet.go for the documents, stored.go and segment.go for the stored form,
// and parse.go for an auditor's input.
package document
