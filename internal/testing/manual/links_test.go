// Package manual_test checks the repository's Markdown files.
package manual_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../../..")

	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	// linkPattern captures the path and the fragment of a link without a scheme.
	linkPattern    = regexp.MustCompile(`\]\(([^:#)\s]*)(?:#([^)\s]+))?\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches what GitHub omits from a heading's fragment.
	punctuationPattern = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
)

// readProse returns the file at name without its code blocks.
func readProse(t *testing.T, name string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listFiles(t *testing.T, pattern string) []string {
	t.Helper()
	names, err := fs.Glob(repository, pattern)
	if err != nil || len(names) == 0 {
		t.Fatalf("pattern %q matches %d files, error %v", pattern, len(names), err)
	}
	return names
}

func listFragments(prose string) []string {
	var fragments []string
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		fragments = append(fragments, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return fragments
}

func TestLinksHaveTargets(t *testing.T) {
	for _, name := range slices.Concat(listFiles(t, "*.md"), listFiles(t, "docs/*.md"), listFiles(t, "journal/*.md")) {
		for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, name), -1) {
			target, fragment := name, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(name), match[1])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to the missing file %s", name, target)
			} else if fragment != "" && !slices.Contains(listFragments(readProse(t, target)), fragment) {
				t.Errorf("%s links to the missing heading %s#%s", name, target, fragment)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for index, pattern := range map[string]string{"README.md": "docs/*.md", "journal/README.md": "journal/*.md"} {
		prose := readProse(t, index)
		for _, name := range listFiles(t, pattern) {
			if link := "](" + strings.TrimPrefix(name, path.Dir(index)+"/") + ")"; name != index && !strings.Contains(prose, link) {
				t.Errorf("%s has no link to %s", index, name)
			}
		}
	}
}
