package machine

// Timer is an entry of a TimerQueue, embedded in the value that it wakes. The
// zero value is an unscheduled timer.
type Timer[T any] struct {
	// Owner is returned by PopExpired.
	Owner T
	// position is the heap index plus one, or zero while unscheduled.
	position int32
}

type timerEntry[T any] struct {
	deadline Time
	timer    *Timer[T]
}

// TimerQueue is an intrusive 4-ary min-heap of deadlines that does not allocate
// in steady state. The zero value is empty.
type TimerQueue[T any] struct {
	entries []timerEntry[T]
}

const timerHeapArity = 4

// GetNextDeadline returns the earliest deadline, or Never.
func (q *TimerQueue[T]) GetNextDeadline() Time {
	if len(q.entries) == 0 {
		return Never
	}
	return q.entries[0].deadline
}

// Schedule sets timer's deadline. A deadline of Never or later cancels it.
func (q *TimerQueue[T]) Schedule(timer *Timer[T], deadline Time) {
	if deadline >= Never {
		q.Cancel(timer)
		return
	}
	index := int(timer.position) - 1
	if index < 0 {
		index = len(q.entries)
		q.entries = append(q.entries, timerEntry[T]{})
	}
	q.sift(index, timerEntry[T]{deadline, timer})
}

// ScheduleEarlier sets timer's deadline unless it already has an earlier one.
func (q *TimerQueue[T]) ScheduleEarlier(timer *Timer[T], deadline Time) {
	if timer.position == 0 || deadline < q.entries[timer.position-1].deadline {
		q.Schedule(timer, deadline)
	}
}

// Cancel removes timer if it is scheduled.
func (q *TimerQueue[T]) Cancel(timer *Timer[T]) {
	if timer.position == 0 {
		return
	}
	index, lastIndex := int(timer.position)-1, len(q.entries)-1
	timer.position = 0
	last := q.entries[lastIndex]
	q.entries[lastIndex] = timerEntry[T]{}
	q.entries = q.entries[:lastIndex]
	if index != lastIndex {
		q.sift(index, last)
	}
}

// PopExpired removes the earliest timer whose deadline is at most now and returns its owner.
func (q *TimerQueue[T]) PopExpired(now Time) (owner T, found bool) {
	if len(q.entries) == 0 || q.entries[0].deadline > now {
		return owner, false
	}
	timer := q.entries[0].timer
	q.Cancel(timer)
	return timer.Owner, true
}

// sift stores entry in the vacant slot at index and restores the heap order.
func (q *TimerQueue[T]) sift(index int, entry timerEntry[T]) {
	for index > 0 {
		parent := (index - 1) / timerHeapArity
		if q.entries[parent].deadline <= entry.deadline {
			break
		}
		q.store(index, q.entries[parent])
		index = parent
	}
	for {
		firstChild, smallest, smallestDeadline := index*timerHeapArity+1, index, entry.deadline
		for child := firstChild; child < min(firstChild+timerHeapArity, len(q.entries)); child++ {
			if q.entries[child].deadline < smallestDeadline {
				smallest, smallestDeadline = child, q.entries[child].deadline
			}
		}
		if smallest == index {
			break
		}
		q.store(index, q.entries[smallest])
		index = smallest
	}
	q.store(index, entry)
}

func (q *TimerQueue[T]) store(index int, entry timerEntry[T]) {
	q.entries[index] = entry
	entry.timer.position = int32(index + 1)
}
