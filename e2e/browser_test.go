//go:build linux

package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func addHeadlessFlags(commandLine string) string {
	if os.Geteuid() == 0 {
		commandLine += " --no-sandbox"
	}
	return commandLine + " --headless --disable-gpu --disable-dev-shm-usage --disable-background-networking --disable-component-update --user-data-dir=profile"
}

// loadPage returns the document that commandLine, which starts Chromium, shows for url.
func (h *host) loadPage(commandLine, url string) string {
	return h.runScript("%s --dump-dom %s", addHeadlessFlags(commandLine), url)
}

// browserTab controls one Chromium tab through the DevTools protocol on pipes.
type browserTab struct {
	t             *testing.T
	input, output *os.File
	replies       *bufio.Reader
	sessionID     string
}

type parameters = map[string]any

// openTab shows url on a screen that is width pixels wide.
func (h *host) openTab(url string, width int) *browserTab {
	browserInput, input, inputError := os.Pipe()
	output, browserOutput, outputError := os.Pipe()
	command := h.buildCommand(context.Background(), "exec "+addHeadlessFlags("chromium --remote-debugging-pipe"))
	command.ExtraFiles, command.Stderr = []*os.File{browserInput, browserOutput}, io.Discard
	requireSuccess(h.t, errors.Join(inputError, outputError, command.Start(), browserInput.Close(), browserOutput.Close()))
	// Chromium exits when its input ends.
	h.t.Cleanup(func() { _, _, _ = input.Close(), output.Close(), command.Wait() })
	tab := &browserTab{t: h.t, input: input, output: output, replies: bufio.NewReader(output)}
	target := tab.callMethod("Target.createTarget", parameters{"url": "about:blank"})
	tab.sessionID = tab.callMethod("Target.attachToTarget", parameters{"targetId": target["targetId"], "flatten": true})["sessionId"].(string)
	tab.callMethod("Emulation.setDeviceMetricsOverride", parameters{"width": width, "height": 844, "deviceScaleFactor": 1, "mobile": true})
	tab.callMethod("Page.navigate", parameters{"url": url})
	return tab
}

func (b *browserTab) callMethod(method string, arguments parameters) parameters {
	request, err := json.Marshal(parameters{"id": 1, "sessionId": b.sessionID, "method": method, "params": arguments})
	_, writeError := b.input.Write(append(request, 0))
	requireSuccess(b.t, errors.Join(err, writeError, b.output.SetDeadline(time.Now().Add(stepTimeout))))
	var reply struct {
		ID     int
		Result parameters
	}
	// Events have no ID.
	for reply.ID == 0 {
		message, err := b.replies.ReadBytes(0)
		requireSuccess(b.t, errors.Join(err, json.Unmarshal(bytes.TrimSuffix(message, []byte{0}), &reply)))
	}
	return reply.Result
}

func (b *browserTab) evaluateScript(expression string) string {
	result, _ := b.callMethod("Runtime.evaluate", parameters{"expression": expression})["result"].(parameters)
	return fmt.Sprint(result["value"])
}

// waitForText waits until the visible text matches pattern, in any case.
func (b *browserTab) waitForText(pattern string) {
	b.t.Helper()
	waitUntil(b.t, func() error {
		if text := strings.Join(strings.Fields(b.evaluateScript("document.body.innerText")), " "); !regexp.MustCompile("(?i)" + pattern).MatchString(text) {
			return fmt.Errorf("the page does not match %q: %s", pattern, text)
		}
		return nil
	})
}
