// Package flatmap implements a hash table with linear probing. A lookup in a table that
// is not cached costs one cache miss, whereas a built-in map costs up to four.
package flatmap

import (
	"math/bits"

	"lirra.example/lirra/internal/prefetch"
)

const minSlotCount = 4

type slot[V any] struct {
	// storedKey is the key plus one, and zero in an empty slot.
	storedKey uint64
	value     V
}

// Map maps keys below math.MaxUint64 to values. The zero value is empty.
type Map[K ~uint16 | ~uint32 | ~uint64, V any] struct {
	slots      []slot[V]
	entryCount int
}

func (m *Map[K, V]) getFirstIndex(key K) uint64 {
	index, _ := bits.Mul64((uint64(key)^uint64(key)>>21)*0x9e3779b97f4a7c15, uint64(len(m.slots)))
	return index
}

// Prefetch loads the slot at which a lookup of key starts.
func (m *Map[K, V]) Prefetch(key K) {
	if m.entryCount > 0 {
		prefetch.LoadValue(&m.slots[m.getFirstIndex(key)])
	}
}

// findSlot returns the slot that holds key, or else the empty slot for it.
func (m *Map[K, V]) findSlot(key K) *slot[V] {
	storedKey := uint64(key) + 1
	for index := m.getFirstIndex(key); ; index = (index + 1) & uint64(len(m.slots)-1) {
		if found := &m.slots[index]; found.storedKey == storedKey || found.storedKey == 0 {
			return found
		}
	}
}

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if m.entryCount == 0 {
		return value
	}
	return m.findSlot(key).value
}

// Set adds or replaces the value of key.
func (m *Map[K, V]) Set(key K, value V) {
	if 4*m.entryCount >= 3*len(m.slots) {
		previous := m.slots
		m.slots = make([]slot[V], max(2*len(previous), minSlotCount))
		for _, moved := range previous {
			if moved.storedKey != 0 {
				*m.findSlot(K(moved.storedKey - 1)) = moved
			}
		}
	}
	target := m.findSlot(key)
	if target.storedKey == 0 {
		m.entryCount++
	}
	*target = slot[V]{uint64(key) + 1, value}
}

// DeleteFunc removes the entries whose value shouldDelete accepts.
func (m *Map[K, V]) DeleteFunc(shouldDelete func(V) bool) {
	// Starting at an empty slot, each reinsertion moves an entry to a slot that was already visited.
	startIndex, initialCount := 0, m.entryCount
	for startIndex < len(m.slots) && m.slots[startIndex].storedKey != 0 {
		startIndex++
	}
	for offset := range m.slots {
		current := &m.slots[(startIndex+offset)&(len(m.slots)-1)]
		switch entry := *current; {
		case entry.storedKey == 0:
		case shouldDelete(entry.value):
			*current = slot[V]{}
			m.entryCount--
		case m.entryCount < initialCount:
			*current = slot[V]{}
			*m.findSlot(K(entry.storedKey - 1)) = entry
		}
	}
}
