package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
)

const maxParallelRequestCount = 64

var allRoles = []daemon.Role{daemon.RoleSender, daemon.RoleRelay, daemon.RoleGateway, daemon.RoleDirectory}

// nodeSelector selects running nodes by admin address, by state directory, or else at the default admin addresses.
type nodeSelector struct {
	adminAddress   netip.AddrPort
	stateDirectory string
	// role is empty for all roles.
	role daemon.Role
}

// nodeReport is one node's answer, or the reason for which it gave none.
type nodeReport struct {
	Name  string         `json:"name,omitempty"`
	Admin netip.AddrPort `json:"admin"`
	Error string         `json:"error,omitempty"`
	*daemon.Status
}

func (s *nodeSelector) addFlags(flags *pflag.FlagSet) {
	flags.Var(newAddressValue(&s.adminAddress, ""), "admin", "the node's admin address, if it is not the default")
	flags.StringVar(&s.stateDirectory, "state-dir", "", "state `DIRECTORY` of a node or of 'lirra up', instead of --admin")
}

func (s *nodeSelector) matchesRole(role daemon.Role) bool { return s.role == "" || s.role == role }

// listNodes returns the admin addresses to ask. isDefault means that a node need not exist at each.
func (s *nodeSelector) listNodes() (nodes []nodeReport, isDefault bool, err error) {
	if s.adminAddress.Port() != 0 {
		return []nodeReport{{Admin: s.adminAddress}}, false, nil
	}
	if s.stateDirectory != "" {
		if nodes, err := s.listClusterNodes(s.stateDirectory); !errors.Is(err, fs.ErrNotExist) {
			return nodes, false, err
		}
		info, err := daemon.ReadProcessInfo(s.stateDirectory)
		return []nodeReport{{Admin: info.AdminAddress}}, false, err
	}
	nodes, _ = s.listClusterNodes(getDefaultStateDirectory("up")) // `lirra up` need not be running.
	for _, role := range allRoles {
		if s.matchesRole(role) {
			nodes = append(nodes, nodeReport{Admin: netip.MustParseAddrPort(defaultAdminAddresses[role])})
		}
	}
	return nodes, true, nil
}

func (s *nodeSelector) listClusterNodes(stateDirectory string) (nodes []nodeReport, err error) {
	cluster, err := localnet.ReadDescription(stateDirectory)
	for _, node := range cluster.Nodes {
		if s.matchesRole(node.Role) {
			nodes = append(nodes, nodeReport{Name: node.Name, Admin: node.Admin})
		}
	}
	return nodes, err
}

// fetchReports asks all selected nodes for their status. It fails if none answers.
func (s *nodeSelector) fetchReports(ctx context.Context) ([]nodeReport, error) {
	reports, isDefault, err := s.listNodes()
	if err != nil {
		return nil, err
	}
	var requests errgroup.Group
	requests.SetLimit(maxParallelRequestCount)
	for index := range reports {
		requests.Go(func() error { return s.fillReport(ctx, &reports[index]) })
	}
	err = requests.Wait()
	answered := slices.DeleteFunc(slices.Clone(reports), func(report nodeReport) bool { return report.Status == nil })
	switch {
	case len(answered) == 0 && (isDefault || err == nil):
		return nil, errors.New("no running node found: start one, or select it with --admin or --state-dir")
	case len(answered) == 0:
		return nil, err
	case isDefault:
		return answered, nil
	default:
		return reports, nil
	}
}

func (s *nodeSelector) fillReport(ctx context.Context, report *nodeReport) error {
	status, err := daemon.FetchStatus(ctx, report.Admin)
	if err == nil && !s.matchesRole(status.Role) {
		err = fmt.Errorf("the node at %s is a %s, not a %s", report.Admin, status.Role, s.role)
	}
	if err != nil {
		report.Error = err.Error()
	} else {
		report.Status = &status
	}
	return err
}
