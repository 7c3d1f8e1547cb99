// Command nextrelease builds the stand-in for the next release, with which a rolling upgrade is rehearsed.
//
//	go run ./tools/nextrelease OUTPUT_FILE
//
// Run it in the repository's root.
package main

import (
	"context"
	"log"
	"os"

	"tolvera.example/oncopool/internal/testbed/overlay"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: nextrelease OUTPUT_FILE")
	}
	if err := overlay.Build(context.Background(), ".", overlay.NextRelease, os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
