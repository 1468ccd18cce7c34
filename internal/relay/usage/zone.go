package usage

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"
)

// FindLocalZone returns the host's time zone, also where time.Local falls back to UTC:
// with a POSIX rule in TZ or in OpenWrt's /etc/TZ, and on Android.
func FindLocalZone() *time.Location {
	if time.Local.String() != "UTC" {
		return time.Local
	}
	text, isSet := os.LookupEnv("TZ")
	if !isSet {
		content, _ := os.ReadFile("/etc/TZ") // Without a setting the zone is UTC.
		if runtime.GOOS == "android" {
			content, _ = exec.Command("/system/bin/getprop", "persist.sys.timezone").Output()
		}
		text = string(content)
	}
	return loadZone(strings.TrimPrefix(strings.TrimSpace(text), ":"))
}

// loadZone accepts a zone's name or a POSIX rule. Any other text gives UTC, as in the C library.
func loadZone(text string) *time.Location {
	if zone, err := time.LoadLocation(text); err == nil {
		return zone
	}
	// Package time evaluates a rule as the footer of a TZif file (RFC 8536). This block has no transition and one type, UTC.
	block := "TZif2" + strings.Repeat("\x00", 31) + "\x00\x00\x00\x01" + "\x00\x00\x00\x04" + "\x00\x00\x00\x00\x00\x00" + "UTC\x00"
	if zone, err := time.LoadLocationFromTZData(text, []byte(block+block+"\n"+text+"\n")); err == nil {
		return zone
	}
	return time.UTC
}
