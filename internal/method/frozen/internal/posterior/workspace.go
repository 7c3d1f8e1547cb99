package posterior

import "tolvera.example/oncopool/internal/method/arena"

// fitWorkspace provides the temporary vectors and matrices of one Fit, which would otherwise be most of the memory that a query allocates.
// The zero value allocates each of them.
type fitWorkspace struct {
	elements arena.Arena[float64]
	rows     arena.Arena[[]float64]
}

var (
	elementPool arena.Pool[float64]
	rowPool     arena.Pool[[]float64]
)

func newFitWorkspace() *fitWorkspace {
	return &fitWorkspace{arena.Arena[float64]{Pool: &elementPool}, arena.Arena[[]float64]{Pool: &rowPool}}
}

// release invalidates all vectors and matrices of w.
func (w *fitWorkspace) release() {
	w.elements.Release()
	w.rows.Release()
}

// newVector returns length zeros.
func (w *fitWorkspace) newVector(length int) []float64 { return w.elements.Allocate(length) }

// newMatrix returns a matrix of zeros.
func (w *fitWorkspace) newMatrix(rowCount, columnCount int) matrix {
	rows, elements := w.rows.Allocate(rowCount), w.newVector(rowCount*columnCount)
	for row := range rows {
		rows[row] = elements[row*columnCount:][:columnCount]
	}
	return rows
}
