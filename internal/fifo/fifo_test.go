package fifo_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lirra.example/lirra/internal/fifo"
)

type element struct{ links [2]*element }

func TestQueuesThatShareElementsMatchSlices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			elements [4]element
			queues   [2]fifo.Queue[element]
			models   [2][]*element
		)
		for range 100 {
			index := rapid.IntRange(0, len(queues)-1).Draw(t, "queue")
			queue, model := &queues[index], models[index]
			getLink := func(e *element) **element { return &e.links[index] }
			if drawn := &elements[rapid.IntRange(0, len(elements)-1).Draw(t, "element")]; !slices.Contains(model, drawn) {
				queue.Push(drawn, getLink)
				model = append(model, drawn)
			} else {
				if popped := queue.Pop(getLink); popped != model[0] || *getLink(popped) != nil {
					t.Fatalf("Pop returned %p with link %p, expected %p with a nil link", popped, *getLink(popped), model[0])
				}
				model = model[1:]
			}
			var head, tail *element
			if models[index] = model; len(model) > 0 {
				head, tail = model[0], model[len(model)-1]
			}
			if queue.GetHead() != head || queue.GetTail() != tail || queue.IsEmpty() != (head == nil) {
				t.Fatalf("head and tail are %p and %p, expected %p and %p", queue.GetHead(), queue.GetTail(), head, tail)
			}
		}
	})
}
