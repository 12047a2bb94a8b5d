// Package coordinator has only the mutation tests of the leader, the planner and the state machine.
package coordinator
