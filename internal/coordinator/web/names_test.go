package web

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/method/vocabulary"
)

func TestEachClinicalNameIsShownAndReadAgain(t *testing.T) {
	_, b := openForm(t, "")
	for symbol, name := range vocabulary.ClinicalGeneNames {
		b.evaluate(fmt.Sprintf(`location.hash = "cancer_type=IDC&biomarker=%s:negative"`, symbol))
		b.waitForText(".criteria", name+" negative")
		b.clickButton("Clear")
		b.typeInto("#finding", symbol)
		b.waitForOption(name)
		b.clickButton("Clear")
		b.fillInput("#finding", name+" negative")
		b.waitForText("#finding-items", name+" negative")
	}
}

func TestRecentIsSearchedByClinicalNameSymbolDateAndLink(t *testing.T) {
	_, b := openForm(t, "board")
	b.askList("Label,Dx,Findings\nA,IDC,HER2 positive\nB,LUAD,PD-L1 60%\n")
	b.waitForText("#board-status", "2 of 2 patients answered")
	b.waitForText(".board-results", "HER2 positive", "PD-L1 high")
	link := b.evaluate(`document.querySelector(".board-results a").href`)
	b.click(`nav a[href="#recent"]`)
	b.waitForText("#recent", "HER2 positive", "PD-L1 high")
	for search, expectedTypes := range map[string]string{
		"HER2": "IDC", "her-2": "IDC", "ERBB2": "IDC", "HER2-positive": "IDC", link: "IDC",
		"PD-L1": "LUAD", "pdl1 high": "LUAD", "CD274": "LUAD",
		b.evaluate(`new Date().toLocaleDateString("sv")`): "IDC,LUAD", "2001-01-01": "",
	} {
		b.replaceCell("#recent-search", search)
		b.waitUntil(`[...document.querySelectorAll("#recent th > a")].map((a) => /\((\w+)\)/.exec(a.text)[1]).sort().join() === %q`,
			expectedTypes)
	}
}
