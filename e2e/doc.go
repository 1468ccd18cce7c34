// Package e2e tests the lirra program through its documented commands, on
// loopback and on separate hosts behind NAT. Those hosts are network namespaces
// without a route to any other network; their tests need Linux and root.
package e2e
