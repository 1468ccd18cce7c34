package cmdline

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"slices"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
)

const maxParallelRequestCount = 64

var allRoles = []lifecycle.Role{lifecycle.RoleSender, lifecycle.RoleRelay, lifecycle.RoleGateway, lifecycle.RoleDirectory}

// NodeSelector selects running nodes by admin address, by state directory, or else at the default admin addresses.
type NodeSelector struct {
	features       Features
	flags          *pflag.FlagSet
	adminAddress   netip.AddrPort
	stateDirectory string
	// role is empty for all roles.
	role lifecycle.Role
}

// NodeReport is one node's answer, or the reason for which it gave none.
type NodeReport struct {
	// Name is that of a node of `lirra up`.
	Name  string
	Admin netip.AddrPort
	Error string
	// Status is nil without an answer.
	*lifecycle.Status
	Summary
	document    lifecycle.Document
	addRoleRows func(Table)
}

// MarshalJSON adds the name, admin address and error to the node's own document.
func (r NodeReport) MarshalJSON() ([]byte, error) {
	fields := map[string]any{"name": r.Name, "admin": r.Admin, "error": r.Error}
	maps.DeleteFunc(fields, func(_ string, value any) bool { return value == "" })
	for key, value := range r.document {
		fields[key] = value
	}
	return json.Marshal(fields)
}

// NewNodeSelector returns a selector for the nodes of role, or of all roles if that is empty, and defines its flags.
func (p *Program) NewNodeSelector(flags *pflag.FlagSet, role lifecycle.Role) *NodeSelector {
	s := &NodeSelector{features: p.features, flags: flags, role: role}
	flags.Var(NewAddressValue(&s.adminAddress, ""), "admin", "the node's admin address, if it is not the default")
	flags.StringVar(&s.stateDirectory, "state-dir", "", "state `DIRECTORY` of a node or of 'lirra up', instead of --admin")
	return s
}

func (s *NodeSelector) matchesRole(role lifecycle.Role) bool { return s.role == "" || s.role == role }

// listNodes returns the admin addresses to ask. isDefault means that a node need not exist at each.
func (s *NodeSelector) listNodes() (nodes []NodeReport, isDefault bool, err error) {
	if s.adminAddress.Port() != 0 && config.GetSource(s.flags, "admin") >= config.GetSource(s.flags, "state-dir") {
		return []NodeReport{{Admin: s.adminAddress}}, false, nil
	}
	if s.stateDirectory != "" {
		if nodes, err := s.listClusterNodes(s.stateDirectory); !errors.Is(err, fs.ErrNotExist) {
			return nodes, false, err
		}
		info, err := lifecycle.ReadProcessInfo(s.stateDirectory)
		return []NodeReport{{Admin: info.AdminAddress}}, false, err
	}
	nodes, _ = s.listClusterNodes(getDefaultStateDirectory("up")) // `lirra up` need not be running.
	for _, role := range allRoles {
		if s.matchesRole(role) {
			nodes = append(nodes, NodeReport{Admin: netip.MustParseAddrPort(defaultAdminAddresses[role])})
		}
	}
	return nodes, true, nil
}

func (s *NodeSelector) listClusterNodes(stateDirectory string) ([]NodeReport, error) {
	if s.features.ListClusterNodes == nil {
		return nil, fs.ErrNotExist
	}
	return s.features.ListClusterNodes(stateDirectory, s.matchesRole)
}

// FetchReports asks all selected nodes for their status. It fails if none answers.
func (s *NodeSelector) FetchReports(ctx context.Context) ([]NodeReport, error) {
	reports, isDefault, err := s.listNodes()
	if err != nil {
		return nil, err
	}
	var requests errgroup.Group
	requests.SetLimit(maxParallelRequestCount)
	failures := make([]error, len(reports))
	for index := range reports {
		requests.Go(func() error {
			failures[index] = s.fillReport(ctx, &reports[index])
			return failures[index]
		})
	}
	err = requests.Wait()
	answered := slices.DeleteFunc(slices.Clone(reports), func(report NodeReport) bool { return report.Status == nil })
	switch {
	case len(answered) == 0 && errors.Is(errors.Join(failures...), admin.ErrStarting):
		return nil, admin.ErrStarting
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

func (s *NodeSelector) fillReport(ctx context.Context, report *NodeReport) error {
	status, document, err := lifecycle.FetchStatus(ctx, report.Admin)
	if err == nil && !s.matchesRole(status.Role) {
		err = fmt.Errorf("the node at %s is a %s, not a %s", report.Admin, status.Role, s.role)
	}
	if describe := s.features.Describers[status.Role]; err == nil && describe != nil {
		report.Summary, report.addRoleRows, err = describe(document[string(status.Role)])
	}
	if err != nil {
		report.Error = err.Error()
	} else {
		report.Status, report.document, report.State = &status, document, cmp.Or(report.State, describeReadiness(&status))
	}
	return err
}
