// Package entryload holds the benchmark of one entry among modelled relays, for networks that one machine cannot run.
// See journal/entry-cost.md.
package entryload
