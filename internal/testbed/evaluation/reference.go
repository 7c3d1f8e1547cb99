package evaluation

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strconv"

	"gonum.org/v1/gonum/integrate/quad"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
)

// runReference compares the method with fits by R's metafor. The directory holds reference.csv,
// with one glmm_ml row per data set, and DATASET.csv with the columns events and n.
func runReference(directory fs.FS, report *Report) error {
	fits, err := readRows(directory, "reference.csv")
	if err != nil {
		return err
	}
	table := report.addTable("Real data: response rate in percent, with 95% interval",
		"data set", "events / n", "sites", "this method", "its correlation within sites", "exact hierarchical", "`glmm_ml` (median site)", "its τ²", "its mean over sites", "inverse variance")
	for _, fit := range fits {
		if fit["method"] != "glmm_ml" {
			continue
		}
		counts, err := readCounts(directory, fit["dataset"]+".csv")
		if err != nil {
			return err
		}
		values, err := parseColumns(fit, "p", "ci_lb", "ci_ub", "logit", "tau2")
		if err != nil {
			return fmt.Errorf("reference.csv: %w", err)
		}
		meanRate := quad.Fixed(func(x float64) float64 {
			return computeRate(values[3]+math.Sqrt(2*values[4])*x) / math.SqrtPi
		}, math.Inf(-1), math.Inf(1), 80, quad.Hermite{}, 0)
		rate, correlation := poolByPosterior(counts)
		samples := listSamples(counts, 0)
		table.addRow(fit["dataset"], fit["events"]+" / "+fit["n"], strconv.Itoa(len(counts)),
			rate.String(), fmt.Sprintf("%.2f", correlation), poolHierarchical(samples).String(),
			interval{values[0], values[1], values[2]}.String(), fmt.Sprintf("%.2f", values[4]), fmt.Sprintf("%.1f", 100*meanRate),
			fmt.Sprintf("%.1f", 100*poolInverseVariance(samples).rate))
	}
	return nil
}

// poolByPosterior returns the rate of the only therapy of packets, before any offset and rounding, and the fitted correlation within sites.
func poolByPosterior(packets []*evidence.Packet) (rate interval, correlation float64) {
	fit := inspect.Fit(inspect.Summarize(packets, inspect.Scope{TherapyCount: 1}))
	estimate, radius := fit.Estimates[0], inspect.IntervalZ*math.Sqrt(fit.Covariance[0][0])
	return interval{estimate.Rate, computeRate(estimate.LogOdds - radius), computeRate(estimate.LogOdds + radius)}, fit.SiteCorrelation
}

func (i interval) String() string {
	return fmt.Sprintf("%.1f (%.1f to %.1f)", 100*i.rate, 100*i.lower, 100*i.upper)
}

func readCounts(directory fs.FS, name string) ([]*evidence.Packet, error) {
	rows, err := readRows(directory, name)
	if err != nil {
		return nil, err
	}
	var counts []*evidence.Packet
	for index, row := range rows {
		values, err := parseColumns(row, "events", "n")
		if err == nil && (values[0] < 0 || values[0] > values[1] || values[1] < 1) {
			err = fmt.Errorf("%g events among %g is impossible", values[0], values[1])
		}
		if err != nil {
			return nil, fmt.Errorf("%s row %d: %w", name, index+2, err)
		}
		counts = append(counts, &evidence.Packet{
			PatientCount: int32(values[1]), Responders: []int32{int32(values[0])}, NonResponders: []int32{int32(values[1] - values[0])},
		})
	}
	return counts, nil
}

// readRows returns the rows of a CSV file, each keyed by the header.
func readRows(directory fs.FS, name string) ([]map[string]string, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	records, err := csv.NewReader(file).ReadAll()
	if err == nil && len(records) < 2 {
		err = errors.New("no rows")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	rows := make([]map[string]string, len(records)-1)
	for index, record := range records[1:] {
		rows[index] = map[string]string{}
		for column, value := range record {
			rows[index][records[0][column]] = value
		}
	}
	return rows, nil
}

func parseColumns(row map[string]string, columns ...string) ([]float64, error) {
	values := make([]float64, len(columns))
	for index, column := range columns {
		var err error
		if values[index], err = strconv.ParseFloat(row[column], 64); err != nil {
			return nil, fmt.Errorf("column %s: %w", column, err)
		}
	}
	return values, nil
}
