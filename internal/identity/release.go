package identity

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"runtime/debug"
	"strings"

	"golang.org/x/mod/semver"
)

// Release holds the semantic versions that the operator announces for one role. Either may be empty.
type Release struct {
	Required  string `json:"required,omitempty"`
	Available string `json:"available,omitempty"`
}

// ParseReleaseVersion returns a semantic version with its leading v, or the empty string for "none".
func ParseReleaseVersion(text string) (string, error) {
	if strings.EqualFold(text, "none") {
		return "", nil
	}
	if version := "v" + strings.TrimLeft(strings.TrimSpace(text), "vV"); semver.IsValid(version) {
		return version, nil
	}
	return "", errors.New("expected a version such as v1.2.0, or none")
}

// describedVersion separates a tag from the suffix of `git describe`, which semver would take for a prerelease.
var describedVersion = regexp.MustCompile(`^(v.*?)(-\d+-g[0-9a-f]+)?(-dirty)?$`)

// DescribeUpgrade tells the owner of a node that runs ownVersion of a newer release. It returns the empty string if there is none.
func (r Release) DescribeUpgrade(ownVersion string) string {
	// An invalid version compares as older than every valid one.
	switch own, _ := ParseReleaseVersion(describedVersion.ReplaceAllString(ownVersion, "$1")); {
	case semver.Compare(own, r.Required) < 0:
		return fmt.Sprintf("version %s or newer is required; this is %s", r.Required, ownVersion)
	case semver.Compare(own, r.Available) < 0:
		return fmt.Sprintf("version %s is available; this is %s", r.Available, ownVersion)
	default:
		return ""
	}
}

// GetModuleVersion returns this module's version in the running program.
func GetModuleVersion() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path+"/internal/identity" == reflect.TypeFor[Release]().PkgPath() {
				return module.Version
			}
		}
	}
	return "unknown"
}
