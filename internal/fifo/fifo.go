// Package fifo implements an intrusive FIFO queue, which never allocates.
package fifo

// Queue is a singly linked list whose links are fields of its elements. The zero value is empty.
//
// getLink returns the address of an element's link field. All calls on one queue must select the
// same field. An element with several link fields can be in one queue per field.
type Queue[T any] struct{ head, tail *T }

// IsEmpty reports whether the queue has no elements.
func (q *Queue[T]) IsEmpty() bool { return q.head == nil }

// GetHead returns the oldest element, or nil.
func (q *Queue[T]) GetHead() *T { return q.head }

// GetTail returns the newest element, or nil.
func (q *Queue[T]) GetTail() *T { return q.tail }

// Push appends element, whose link must be nil.
func (q *Queue[T]) Push(element *T, getLink func(*T) **T) {
	if q.head == nil {
		q.head = element
	} else {
		*getLink(q.tail) = element
	}
	q.tail = element
}

// Pop removes and returns the head of a non-empty queue, and sets its link to nil.
func (q *Queue[T]) Pop(getLink func(*T) **T) *T {
	element := q.head
	link := getLink(element)
	if q.head, *link = *link, nil; q.head == nil {
		q.tail = nil
	}
	return element
}
