package control

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// A schedule mixes restarts, downtime, resumed memory snapshots, lost writes and rollbacks of the stored value.
func TestAllowanceIsGrantedAtMostOncePerRealYear(t *testing.T) {
	const yearlyPoints = 1000
	type process struct {
		clock  AllowanceClock
		uptime time.Duration
	}
	rapid.Check(t, func(t *rapid.T) {
		var realTime time.Duration
		var running process
		stored := Allowance{YearlyPoints: yearlyPoints}
		memorySnapshots, backups := []process{running}, []Allowance{stored}
		t.Repeat(map[string]func(*rapid.T){
			"run": func(t *rapid.T) {
				duration := time.Duration(rapid.IntRange(0, 400*24).Draw(t, "hours")) * time.Hour
				realTime, running.uptime = realTime+duration, running.uptime+duration
			},
			"write":      func(*rapid.T) { running.clock.Advance(&stored, running.uptime) },
			"lose write": func(*rapid.T) { running.clock.Advance(new(stored), running.uptime) },
			"restart":    func(*rapid.T) { running = process{} },
			"snapshot":   func(*rapid.T) { memorySnapshots, backups = append(memorySnapshots, running), append(backups, stored) },
			"resume":     func(t *rapid.T) { running = rapid.SampledFrom(memorySnapshots).Draw(t, "process") },
			"roll back":  func(t *rapid.T) { stored = rapid.SampledFrom(backups).Draw(t, "allowance") },
			"": func(t *rapid.T) {
				if maxPoints := yearlyPoints * uint64(1+realTime/AllowanceYear); stored.SumPoints() > maxPoints {
					t.Fatalf("%+v after %v, expected at most %d points", stored, realTime, maxPoints)
				}
			},
		})
	})
}

func TestAllowanceClockStopsWithoutAnAllowance(t *testing.T) {
	var clock AllowanceClock
	var allowance Allowance
	for _, step := range []struct {
		yearlyPoints   uint64
		uptimeDays     int
		expectedPoints uint64
	}{{0, 0, 0}, {0, 1000, 0}, {100, 1000, 100}, {100, 1364, 100}, {0, 1364, 0}, {70, 3000, 70}, {70, 3001, 140}, {70, 3731, 280}} {
		allowance.YearlyPoints = step.yearlyPoints
		if clock.Advance(&allowance, time.Duration(step.uptimeDays)*24*time.Hour); allowance.SumPoints() != step.expectedPoints {
			t.Fatalf("%+v: got %+v", step, allowance)
		}
	}
}
