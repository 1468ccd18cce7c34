// Package lru provides a bounded map that approximates least-recently-used eviction with two generations.
package lru

// Cache holds at most its capacity in entries, among them the capacity/2 that were used last.
// It is not safe for concurrent use.
type Cache[K comparable, V any] struct {
	generationSize    int
	current, previous map[K]V
}

// New returns an empty Cache. capacity must be at least 2.
func New[K comparable, V any](capacity int) *Cache[K, V] {
	return &Cache[K, V]{generationSize: capacity / 2, current: map[K]V{}}
}

// Get returns the value of key, and counts as a use.
func (c *Cache[K, V]) Get(key K) (value V, found bool) {
	if value, found = c.current[key]; found {
		return value, true
	}
	if value, found = c.previous[key]; found {
		c.Put(key, value)
	}
	return value, found
}

// Put sets the value of key.
func (c *Cache[K, V]) Put(key K, value V) {
	if _, found := c.current[key]; !found && c.IsFull() {
		c.current, c.previous = map[K]V{}, c.current
	}
	c.current[key] = value
}

// IsFull reports whether the next new key starts a generation, which may evict entries.
func (c *Cache[K, V]) IsFull() bool { return len(c.current) == c.generationSize }

// GetCapacity returns the most entries that c holds.
func (c *Cache[K, V]) GetCapacity() int { return 2 * c.generationSize }

// DoubleCapacity keeps all entries.
func (c *Cache[K, V]) DoubleCapacity() { c.generationSize *= 2 }
