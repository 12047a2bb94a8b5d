// Package processtest tests the procedures of docs/recovery.md on real
// processes, with client traffic whose history is checked.
package processtest
