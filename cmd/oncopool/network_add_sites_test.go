package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSiteListIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	const expectedSites = "st-mary/north st-luke/south"
	utf16 := require.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\tregion\r\nst-mary\tnorth\r\nst-luke\tsouth\r\n"))
	for content, expected := range map[string]string{
		"name,region\nst-mary,north\nst-luke,south": expectedSites, utf16: expectedSites,
		"\ufeffHospitals, 2027;;\r\n;;\r\nRegion;Contact;Site Name\r\n north ;\"Lee; M\xc3\xbcller\";st-mary\r\n;;\r\nsouth;;\"st-luke\"\r\n": expectedSites,
		"SITE,City,REGION\rst-mary,K\xf6ln,north\rsite,city,region\rst-luke,,south,\r":                                                        expectedSites,
		"st-mary,north\n":                            "no row has the headings",
		"name,region\n\n":                            "no site follows",
		"site,name,region\na,b,c\n":                  `"site" and "name" mean the same`,
		"name,region\n\n\"st-mary,north\n":           "row 3 has a misplaced",
		"city,name,region\nBath, UK,st-mary,north\n": "row 2 has more fields",
		"PK\x03\x04":                                 "save its sheet as CSV",
	} {
		path := filepath.Join(t.TempDir(), "sites.csv")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		sites, err := readSiteList(path)
		if expected != expectedSites {
			require.ErrorContains(t, err, expected)
			continue
		}
		var actual []string
		for _, site := range sites {
			actual = append(actual, site.Name+"/"+site.Region)
		}
		if err != nil || strings.Join(actual, " ") != expected {
			t.Errorf("%q: got %v and the error %v", content, actual, err)
		}
	}
}
