package main

import (
	"tolvera.example/oncopool/internal/answer"
	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/gather"
)

func setup(empty []evidence.SiteResult) { table = answer.NewSiteTable(empty) }
func merge(inputs *answer.Inputs, g *gather.Gather, encoded [][]byte) {
	inputs.SiteTable = table
	for i, e := range encoded {
		if i%50 == 7 {
			g.SetOffline(i, true)
			continue
		}
		reply, err := evidence.ParseReply(e, 12)
		if err != nil {
			panic(err)
		}
		g.Merge(i, &reply)
	}
}

var table *answer.SiteTable
