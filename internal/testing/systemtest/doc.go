// Package systemtest has only tests. They run production senders, relays and
// gateways in virtual time and check them from outside: at applications, origins
// and links. docs/testing.md lists the faults and the checks.
package systemtest
