package registry_test

import (
	"testing"

	"lirra.example/lirra/internal/testing/priority"
)

func TestMain(m *testing.M) {
	priority.Lower()
	m.Run()
}
