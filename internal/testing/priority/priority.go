// Package priority keeps the tests in virtual time from starving those in real time, which go test runs beside them.
package priority

// Lower gives this process about a tenth of its CPU weight. It has no effect outside Linux.
// A package whose tests use much CPU time and no real clock calls it in TestMain.
func Lower() { addNiceValue(10) }

// Raise gives this process and its later children about ten times its CPU weight, if it has the privilege.
// A package whose tests need little CPU time, but promptly, calls it in TestMain.
func Raise() { addNiceValue(-10) }
