package mcode

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
)

func TestStringListKeepsEmptyItems(t *testing.T) {
	for _, items := range [][]string{nil, {""}, {"TP53", ""}, {"", "", "ÿ"}} {
		if actual := newStringList(items).listItems(); !slices.Equal(actual, items) {
			t.Errorf("got %q, expected %q", actual, items)
		}
	}
}

func TestInvalidUTF8DoesNotSplitAName(t *testing.T) {
	collector := newCollector()
	document := bytes.ReplaceAll(fhir.NewOrder("2020-01-01", "").With("id", "o").
		With("medicationCodeableConcept", fhir.NewConcept("c", "a|b")).Encode(), []byte("|"), []byte(itemTerminator))
	if err := collector.AddDocument(document); err != nil {
		t.Fatal(err)
	}
	drug := collector.records.findRecord("MedicationRequest/o").content.Value().term.toTerm()
	if !slices.Equal(drug.Names, []string{"a\ufffdb"}) {
		t.Errorf("the names are %q, expected one with a replacement character", drug.Names)
	}
}

func TestCollectorRetainsLittlePerResource(t *testing.T) {
	const resourceCount, maxBytesPerResource = 10_000, 400
	readHeapSize := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	template := string(fhir.NewVariant("2020-01-01", "KRAS", "p.G12C").With("id", "@").Encode())
	collector, initialSize := newCollector(), readHeapSize()
	for index := range resourceCount {
		if err := collector.AddDocument([]byte(strings.Replace(template, "@", fmt.Sprint(index), 1))); err != nil {
			t.Fatal(err)
		}
	}
	if size := (readHeapSize() - initialSize) / len(collector.records.records); size > maxBytesPerResource {
		t.Errorf("the collector retains %d bytes per resource, expected at most %d", size, maxBytesPerResource)
	}
	runtime.KeepAlive(collector)
}
