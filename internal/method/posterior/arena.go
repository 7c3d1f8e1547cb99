package posterior

import "sync"

// arena provides the temporary vectors and matrices of one Fit, which would otherwise be most of the memory that a query allocates.
// The zero value is ready for use.
type arena struct {
	elements []float64
	rows     matrix
}

var arenas = sync.Pool{New: func() any { return new(arena) }}

// release invalidates all vectors and matrices of a, and puts it in arenas.
func (a *arena) release() {
	a.elements, a.rows = a.elements[:0], a.rows[:0]
	arenas.Put(a)
}

// allocate extends *used by length items, and returns them. If it needs a new array, the earlier results keep the old one.
func allocate[S ~[]T, T any](used *S, length int) S {
	if len(*used)+length > cap(*used) {
		*used = make(S, 0, 2*cap(*used)+length)
	}
	start := len(*used)
	*used = (*used)[:start+length]
	return (*used)[start : start+length : start+length]
}

// newVector returns length zeros.
func (a *arena) newVector(length int) []float64 {
	vector := allocate(&a.elements, length)
	clear(vector)
	return vector
}

// newMatrix returns a matrix of zeros.
func (a *arena) newMatrix(rowCount, columnCount int) matrix {
	rows, elements := allocate(&a.rows, rowCount), a.newVector(rowCount*columnCount)
	for row := range rows {
		rows[row] = elements[row*columnCount:][:columnCount]
	}
	return rows
}
