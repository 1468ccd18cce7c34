package clienttest

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"lirra.example/lirra/internal/sender"
)

const directGroupName = "direct"

// RunDirectly repeats tests as subtests in which ListRoutes routes the loopback addresses around the network.
func RunDirectly(t *testing.T, tests ...func(*testing.T)) {
	for _, test := range tests {
		t.Run(directGroupName+"/"+path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

// ListRoutes returns the routes for a sender of t, which has none outside RunDirectly.
func ListRoutes(t testing.TB) []sender.Route {
	if !strings.Contains(t.Name(), "/"+directGroupName+"/") {
		return nil
	}
	return []sender.Route{{Domain: "127.0.0.0/8", Region: sender.DirectRegion}, {Domain: "::1", Region: sender.DirectRegion}}
}
