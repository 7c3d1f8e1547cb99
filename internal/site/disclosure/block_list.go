package disclosure

const elementsPerBlock = 1 << 10

// blockList is a list whose growth copies nothing, so it keeps pointers to its elements valid and never holds them twice. Its zero value is empty.
type blockList[T any] struct {
	blocks []*[elementsPerBlock]T
	length uint32
}

func (l *blockList[T]) getElement(index uint32) *T {
	return &l.blocks[index/elementsPerBlock][index%elementsPerBlock]
}

// addElement appends a zero element.
func (l *blockList[T]) addElement() (element *T, index uint32) {
	index = l.length
	if index%elementsPerBlock == 0 {
		l.blocks = append(l.blocks, new([elementsPerBlock]T))
	}
	l.length++
	return l.getElement(index), index
}
