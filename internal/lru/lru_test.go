package lru

import "testing"

func TestCacheIsBoundedAndKeepsUsedKeys(t *testing.T) {
	const capacity = 8
	cache := New[int, int](capacity)
	for key := range 100 {
		cache.Put(key, key+1)
		if value, found := cache.Get(0); !found || value != 1 {
			t.Fatalf("Get(0) = %d, %t after key %d, expected 1", value, found, key)
		}
		if size := len(cache.current) + len(cache.previous); size > capacity {
			t.Fatalf("size = %d, expected at most %d", size, capacity)
		}
	}
}
