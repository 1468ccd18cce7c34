package runner

import (
	"fmt"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/result"
)

// formatHost returns the name of a machine in all tables and messages. It has the address, by which an incident names a gateway.
func (l *layout) formatHost(hostIndex int) string {
	host := l.hosts[hostIndex]
	if host.Name == host.Address.String() {
		return fmt.Sprintf("machine %d (%s)", hostIndex, host.Name)
	}
	return fmt.Sprintf("machine %d (%s, %v)", hostIndex, host.Name, host.Address)
}

func (l *layout) describeHost(hostIndex int) result.Machine {
	described := result.Machine{Index: hostIndex, Name: l.formatHost(hostIndex)}
	isLocal := func(node nodePlacement) bool { return node.hostIndex == hostIndex }
	if firstShare := slices.Index(l.shareOwners, hostIndex); firstShare >= 0 {
		described.Roles = append(described.Roles, result.RoleWorker)
		endShare := firstShare + l.hosts[hostIndex].Weight
		for _, gateway := range l.gateways[firstShare*len(l.gateways)/len(l.shareOwners) : (endShare*len(l.gateways)-1)/len(l.shareOwners)+1] {
			described.GatewayMachineIndexes = append(described.GatewayMachineIndexes, gateway.hostIndex)
		}
		described.GatewayMachineIndexes = slices.Compact(slices.Sorted(slices.Values(described.GatewayMachineIndexes)))
	}
	if slices.ContainsFunc(l.gateways, isLocal) {
		described.Roles = append(described.Roles, result.RoleGateway)
	}
	if slices.ContainsFunc(l.directories, isLocal) {
		described.Roles = append(described.Roles, result.RoleDirectory)
	}
	return described
}
