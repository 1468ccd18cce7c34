package systemtest

import (
	"testing"

	"lirra.example/lirra/internal/testing/seeded"
)

func TestMain(m *testing.M) { seeded.Main(m) }
