package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const (
	machineFilePattern = "machine-*.json.gz"
	maxListedMachines  = 20
)

var errDamagedFile = errors.New("is damaged")

// runIdentity is equal in all machine files of one run.
type runIdentity struct {
	Scenario      *scenario.Scenario
	Policy        string
	Scale         float64
	StartUnixNano int64
	MachineCount  int
}

// machineFile is one machine's output.
type machineFile struct {
	Version int
	Run     runIdentity
	Machine result.Machine
	Output  *checker.Output
}

func (f *machineFile) writeFile(outputDirectory string) (path string, err error) {
	encoded, err := checker.EncodeCompressed(f)
	if err != nil {
		return "", fmt.Errorf("encode the machine's output: %w", err)
	}
	path = filepath.Join(outputDirectory, fmt.Sprintf("machine-%d.json.gz", f.Machine.Index))
	return path, os.WriteFile(path, encoded, 0o644)
}

func readMachineFile(path string) (*machineFile, error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file machineFile
	switch err := checker.DecodeCompressed(compressed, &file); {
	case err != nil:
		return nil, fmt.Errorf("%s %w: %w", path, errDamagedFile, err)
	case file.Version != checker.OutputVersion || file.Run.Scenario == nil || file.Output == nil:
		return nil, fmt.Errorf("%s is not a machine output of format version %d", path, checker.OutputVersion)
	}
	return &file, nil
}

// findMachineFiles returns the files among roots, and the machine files below the directories among them.
func findMachineFiles(roots []string) ([]string, error) {
	var paths []string
	for _, root := range roots {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if isMatch, _ := filepath.Match(machineFilePattern, entry.Name()); !entry.IsDir() && (isMatch || path == root) {
				paths = append(paths, path)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("no file named %s in %v", machineFilePattern, roots)
	}
	return paths, nil
}

// Merge combines the machine outputs in or below paths and returns the exit
// status. It uses only the output directory and the writers of options. A
// missing or damaged file makes the result invalid, unless allowMissing is set.
func Merge(options Options, paths []string, allowMissing bool) (int, error) {
	paths, err := findMachineFiles(paths)
	if err != nil {
		return ExitInvalid, err
	}
	var run runIdentity
	var merged checker.Output
	var machines []result.Machine
	pathsByIndex := map[int]string{}
	for _, path := range paths {
		file, err := readMachineFile(path)
		switch {
		case errors.Is(err, errDamagedFile):
			options.printMessage("warning: %v", err)
			continue
		case err != nil:
			return ExitInvalid, err
		case len(pathsByIndex) > 0 && !reflect.DeepEqual(file.Run, run):
			return ExitInvalid, fmt.Errorf("%s and %s differ in scenario, seed, scale, policy, start time or machine count", paths[0], path)
		case pathsByIndex[file.Machine.Index] != "":
			return ExitInvalid, fmt.Errorf("%s and %s are both from machine %d", pathsByIndex[file.Machine.Index], path, file.Machine.Index)
		}
		run, pathsByIndex[file.Machine.Index] = file.Run, path
		machines = result.AddMachine(machines, run.Scenario, file.Machine, file.Output)
		file.Output.NameMachine(file.Machine.Name)
		merged.Merge(file.Output)
	}
	if len(pathsByIndex) == 0 {
		return ExitInvalid, errors.New("every machine file is damaged")
	}

	var missing []int
	for index := range run.MachineCount {
		if pathsByIndex[index] == "" {
			missing = append(missing, index)
		}
	}
	if len(missing) > 0 {
		message := fmt.Sprintf("the outputs of %d of %d machines are missing, starting with indexes %v",
			len(missing), run.MachineCount, missing[:min(len(missing), maxListedMachines)])
		options.printMessage("warning: %s", message)
		recorder := checker.NewRecorder(run.Scenario, 0)
		recorder.AddDiagnostic("fleet.missing_machine_count", float64(len(missing)))
		if !allowMissing {
			recorder.RecordInvalid(message)
		}
		merged.Merge(recorder.Finish())
	}
	if peerBytes := merged.Diagnostics["user_link.peer_bytes"]; peerBytes > 0 {
		options.printMessage("%.1f%% of the bytes between relays and users crossed machines", 100*merged.Diagnostics["user_link.cross_machine_bytes"]/peerBytes)
	}
	if err := prepareOutputDirectory(options.OutputDirectory); err != nil {
		return ExitInvalid, err
	}
	options.Policy, options.Scale = run.Policy, run.Scale
	return options.publishResult(run.Scenario, &merged, machines)
}
