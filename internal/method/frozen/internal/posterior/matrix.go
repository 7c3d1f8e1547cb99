package posterior

import "math"

type matrix [][]float64

func newMatrix(rowCount, columnCount int) matrix {
	return new(fitWorkspace).newMatrix(rowCount, columnCount)
}

// addPairWeight adds the Laplacian of one edge.
func (m matrix) addPairWeight(first, second int, weight float64) {
	m[first][second] -= weight
	m[second][first] -= weight
	m[first][first] += weight
	m[second][second] += weight
}

// addProduct adds each of rows, times its element of factors, to sum. It ignores the elements of rows beyond the length of sum.
func addProduct(sum, factors []float64, rows matrix) {
	for index := 0; index < len(factors); index++ {
		factor := factors[index]
		if factor == 0 {
			continue
		}
		// Three rows share a pass. The order of the additions is that of the rows.
		if index+2 < len(factors) && factors[index+1] != 0 && factors[index+2] != 0 {
			b, c, second, third := factors[index+1], factors[index+2], rows[index+1][:len(sum)], rows[index+2][:len(sum)]
			for column, element := range rows[index][:len(sum)] {
				sum[column] = sum[column] + float64(factor*element) + float64(b*second[column]) + float64(c*third[column])
			}
			index += 2
			continue
		}
		for column, element := range rows[index][:len(sum)] {
			sum[column] += float64(factor * element)
		}
	}
}

// factorize replaces the lower triangle by its Cholesky factor. minPivot is a floor for each squared diagonal element.
// Noise or inconsistent counts can leave m indefinite. A row's elements then use no more than its variance, which keeps the factor bounded.
// It goes by columns, whose elements do not depend on each other. Until its own column, a diagonal element holds the remaining variance.
func (m matrix) factorize(minPivot float64) {
	for index, row := range m {
		row[index] = max(row[index], 0)
	}
	for column, pivotRow := range m {
		pivot := math.Sqrt(max(pivotRow[column], minPivot))
		pivotRow[column] = pivot
		var dots [dotBatchSize]float64
		for first := column + 1; first < len(m); first += dotBatchSize {
			rows := m[first:min(first+dotBatchSize, len(m))]
			computeDots(&dots, pivotRow[:column], rows, 0)
			for offset, row := range rows {
				element, remaining := (row[column]-dots[offset])/pivot, &row[first+offset]
				if square := float64(element * element); square <= *remaining {
					row[column], *remaining = element, *remaining-square
				} else {
					row[column], *remaining = math.Copysign(math.Sqrt(*remaining), element), 0
				}
			}
		}
	}
}

// dotBatchSize independent sums hide the latency of an addition.
const dotBatchSize = 4

// computeDots sets dots to the results of computeDot for vector and each of rows, from the index start of the row. rows has 1 to dotBatchSize elements.
func computeDots(dots *[dotBatchSize]float64, vector []float64, rows matrix, start int) {
	getRow := func(index int) []float64 { return rows[min(index, len(rows)-1)][start:][:len(vector)] }
	first, second, third, fourth := getRow(0), getRow(1), getRow(2), getRow(3)
	var a, b, c, d float64
	for index, value := range vector {
		a, b = a+float64(value*first[index]), b+float64(value*second[index])
		c, d = c+float64(value*third[index]), d+float64(value*fourth[index])
	}
	*dots = [dotBatchSize]float64{a, b, c, d}
}

// The remaining methods require that m is a Cholesky factor.

// computeLogDeterminant returns that of the factor, which is half of that of the factorized matrix.
func (m matrix) computeLogDeterminant() (sum float64) {
	for index, row := range m {
		sum += ComputeLog(row[index])
	}
	return sum
}

// solveLower replaces vector by the inverse of m times vector.
func (m matrix) solveLower(vector []float64) {
	for index, row := range m {
		vector[index] = (vector[index] - computeDot(row[:index], vector)) / row[index]
	}
}

// solveLowerForEach applies solveLower to each of vectors. It takes several at a time, because each element of one waits for the preceding ones.
func (m matrix) solveLowerForEach(vectors matrix) {
	var dots [dotBatchSize]float64
	for index, row := range m {
		for first := 0; first < len(vectors); first += dotBatchSize {
			batch := vectors[first:min(first+dotBatchSize, len(vectors))]
			computeDots(&dots, row[:index], batch, 0)
			for offset, vector := range batch {
				vector[index] = (vector[index] - dots[offset]) / row[index]
			}
		}
	}
}

// solveUpper is solveLower for the transpose of m.
func (m matrix) solveUpper(vector []float64) {
	for index := len(m) - 1; index >= 0; index-- {
		vector[index] /= m[index][index]
		for column, element := range m[index][:index] {
			vector[column] -= float64(element * vector[index])
		}
	}
}

// computeInverse sets inverse to that of the factorized matrix. It overwrites columns. Both have the size of m.
func (m matrix) computeInverse(inverse, columns matrix) {
	for index, column := range columns {
		column[index] = 1 / m[index][index]
		for row := index + 1; row < len(m); row++ {
			column[row] = -computeDot(m[row][index:row], column[index:]) / m[row][row]
		}
		var dots [dotBatchSize]float64
		for first := 0; first <= index; first += dotBatchSize {
			others := columns[first:min(first+dotBatchSize, index+1)]
			computeDots(&dots, column[index:], others, index)
			for offset := range others {
				inverse[index][first+offset], inverse[first+offset][index] = dots[offset], dots[offset]
			}
		}
	}
}
