package portmap

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/netns"
)

// /proc/net shows the routes of the main thread, so a child process reads those of the namespace.
func TestDefaultRouteNeedsARouter(t *testing.T) {
	const childVariable = "PORTMAP_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		router, err := FindDefaultRouter()
		fmt.Println(router.Address, err)
		return
	}
	for route, expected := range map[string]string{"via 192.0.2.1": "192.0.2.1 <nil>", "dev wan": "invalid IP " + errNoRouter.Error()} {
		t.Run(route, func(t *testing.T) {
			netns.EnterNamespace(t, "ip link add wan up type veth; ip address add 192.0.2.2/24 dev wan; ip route add default "+route)
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestDefaultRouteNeedsARouter$")
			child.Env = append(os.Environ(), childVariable+"=1")
			if output, err := child.Output(); err != nil || !strings.HasPrefix(string(output), expected) {
				t.Errorf("FindDefaultRouter printed %q with error %v, expected %q", output, err, expected)
			}
		})
	}
}
