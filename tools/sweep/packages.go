package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lirra.example/lirra/internal/testing/seeded"
)

const seededPackage = "lirra.example/lirra/internal/testing/seeded"

// suite is a compiled package and its selected cases.
type suite struct {
	seeded.Binary
	cases map[string][]seeded.KnownBug
}

// testPackage is a package with seeded cases.
type testPackage struct {
	suite
	// parent has no cases unless options.parent is set and has the package.
	parent   suite
	baseline seeded.Baseline
}

func (p *testPackage) getBaselinePath() string {
	return filepath.Join(p.Directory, seeded.BaselinePath)
}

func runCommand(ctx context.Context, directory string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", strings.Join(arguments, " "), err)
	}
	return strings.TrimSpace(string(output)), nil
}

// listSeededDirectories maps the import path of each matching package whose tests import seededPackage to its directory.
func listSeededDirectories(ctx context.Context, directory string, patterns ...string) (map[string]string, error) {
	const printIfSeeded = `{{if eq . "` + seededPackage + `"}}{{println $.ImportPath $.Dir}}{{end}}{{end}}`
	output, err := runCommand(ctx, directory, append([]string{"go", "list", "-f", "{{range .TestImports}}" + printIfSeeded + "{{range .XTestImports}}" + printIfSeeded}, patterns...)...)
	directories := map[string]string{}
	for line := range strings.Lines(output) {
		importPath, packageDirectory, _ := strings.Cut(strings.TrimSpace(line), " ")
		directories[importPath] = packageDirectory
	}
	return directories, err
}

func buildSuite(ctx context.Context, directory, workDirectory, testPattern string) (s suite, err error) {
	outputDirectory, err := os.MkdirTemp(workDirectory, "")
	if err != nil {
		return suite{}, err
	}
	s.Path, s.Directory = filepath.Join(outputDirectory, filepath.Base(directory)+".test"), directory
	if _, err := runCommand(ctx, directory, "go", "test", "-c", "-trimpath", "-vet=off", "-o", s.Path); err != nil {
		return suite{}, err
	}
	s.cases, err = s.ListCases(ctx, testPattern)
	return s, err
}

// exportRevision writes the files of a Git revision below workDirectory, and returns listSeededDirectories of them.
func exportRevision(ctx context.Context, revision, workDirectory string) (map[string]string, error) {
	root, err := runCommand(ctx, "", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return nil, err
	}
	archivePath := filepath.Join(workDirectory, "parent.tar")
	if _, err := runCommand(ctx, root, "git", "archive", "--prefix=parent/", "-o", archivePath, "--end-of-options", revision); err != nil {
		return nil, err
	}
	if _, err := runCommand(ctx, workDirectory, "tar", "-xf", archivePath); err != nil {
		return nil, err
	}
	directories, err := listSeededDirectories(ctx, filepath.Join(workDirectory, "parent"), "./...")
	if err == nil && len(directories) == 0 {
		return nil, fmt.Errorf("no test of revision %s uses %s", revision, seededPackage)
	}
	return directories, err
}

func loadPackages(ctx context.Context, o *options, patterns []string, workDirectory string) (packages []*testPackage, err error) {
	if len(patterns) == 0 {
		patterns = []string{"lirra.example/lirra/internal/..."}
	}
	directories, err := listSeededDirectories(ctx, "", patterns...)
	if err != nil {
		return nil, err
	}
	var parentDirectories map[string]string
	if o.parent != "" {
		if parentDirectories, err = exportRevision(ctx, o.parent, workDirectory); err != nil {
			return nil, err
		}
	}
	caseCount := 0
	for _, importPath := range slices.Sorted(maps.Keys(directories)) {
		p := &testPackage{}
		if p.suite, err = buildSuite(ctx, directories[importPath], workDirectory, o.testPattern); err != nil {
			return nil, err
		}
		if directory, found := parentDirectories[importPath]; found && len(p.cases) > 0 {
			if p.parent, err = buildSuite(ctx, directory, workDirectory, o.testPattern); err != nil {
				return nil, err
			}
		}
		if p.baseline, err = seeded.LoadBaseline(p.getBaselinePath()); err != nil {
			return nil, err
		}
		packages, caseCount = append(packages, p), caseCount+len(p.cases)
	}
	if caseCount == 0 {
		return nil, errNoCases
	}
	return packages, nil
}

// visitCases calls visit for all cases concurrently. The package seeded limits the child processes.
func visitCases(ctx context.Context, packages []*testPackage, visit func(p *testPackage, caseName string) error) error {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var errs []error
	for _, p := range packages {
		for caseName := range p.cases {
			group.Go(func() {
				err := visit(p, caseName)
				mutex.Lock()
				defer mutex.Unlock()
				errs = append(errs, err)
			})
		}
	}
	if group.Wait(); ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.Join(errs...)
}
