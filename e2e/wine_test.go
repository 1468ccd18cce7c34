//go:build linux

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	wineProgram  = "/usr/lib/wine/wine64"
	wineCompiler = "x86_64-w64-mingw32-gcc"
	// processPrngSource is a function that the Go runtime needs and Wine 8.0 lacks.
	processPrngSource = `#include <windows.h>
BOOLEAN NTAPI SystemFunction036(PVOID, ULONG);
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE data, SIZE_T size) { return SystemFunction036(data, size); }
`
)

// wineInstallation builds Windows programs and runs them on hosts.
type wineInstallation struct{ *host }

// installWine creates the prefix that each host copies.
func installWine(network *topology) wineInstallation {
	skipWithoutPrograms(network.t, wineProgram, wineCompiler)
	w := wineInstallation{network.createHost()}
	w.environment = listWineVariables(w.host)
	w.writeFile("prng.c", processPrngSource)
	w.runSlowScript("%s wineboot; wineserver --wait; %s -shared -o prefix/drive_c/windows/system32/bcryptprimitives.dll prng.c -ladvapi32", wineProgram, wineCompiler)

	// Wine 8.0 also lacks SIO_UDP_NETRESET, so the overlay makes package net ignore WSAEOPNOTSUPP for it.
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	originalPath := filepath.Join(strings.TrimSpace(string(goRoot)), "src/net/fd_windows.go")
	source, readError := os.ReadFile(originalPath)
	head, tail, _ := strings.Cut(string(source), "windows.SIO_UDP_NETRESET")
	w.writeFile("fd_windows.go", head+"windows.SIO_UDP_NETRESET"+strings.Replace(tail, "err != nil", "err != nil && err != syscall.Errno(10045)", 1))
	overlay, encodeError := json.Marshal(map[string]map[string]string{"Replace": {originalPath: filepath.Join(w.homeDirectory, "fd_windows.go")}})
	requireSuccess(w.t, errors.Join(err, readError, encodeError))
	w.writeFile("overlay.json", string(overlay))
	return w
}

func listWineVariables(h *host) []string {
	return []string{"WINEPREFIX=" + filepath.Join(h.homeDirectory, "prefix"), "WINEDEBUG=-all", "WINEDLLOVERRIDES=mscoree,mshtml,winemenubuilder.exe="}
}

// runSlowScript is runScript without stepTimeout.
func (h *host) runSlowScript(format string, arguments ...any) string {
	h.t.Helper()
	output, err := h.buildCommand(h.t.Context(), fmt.Sprintf(format, arguments...)).CombinedOutput()
	if err != nil {
		h.t.Fatalf("%s: %v\n%s", fmt.Sprintf(format, arguments...), err, output)
	}
	return string(output)
}

// buildProgram runs the go command with verb, such as "build", on packagePath, and returns the command line that starts the result.
func (w wineInstallation) buildProgram(packagePath string, verb ...string) string {
	programPath := filepath.Join(w.homeDirectory, filepath.Base(packagePath)+".exe")
	command := exec.Command("go", append(verb, "-overlay", filepath.Join(w.homeDirectory, "overlay.json"), "-o", programPath, packagePath)...)
	command.Env = append(os.Environ(), "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		w.t.Fatalf("build %s for Windows: %v\n%s", packagePath, err, output)
	}
	return wineProgram + " " + programPath
}

// prepareHost gives target its own prefix, because Wine's server owns the sockets of all programs of one.
func (w wineInstallation) prepareHost(target *host) {
	target.environment = append(target.environment, listWineVariables(target)...)
	target.runScript("cp -al %s/prefix prefix", w.homeDirectory)
	target.t.Cleanup(func() { _ = target.buildCommand(context.Background(), "wineserver --kill --wait").Run() }) // It fails if the server has exited.
}
