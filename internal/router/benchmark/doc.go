// Package benchmark measures a router process beside nginx, each on one core and
// under the same traffic. It needs Linux, nginx, taskset and about 8 cores (32 for
// BenchmarkEightCores):
//
//	go test ./internal/router/benchmark -run '^$' -bench . -benchtime 1x -count 3 -timeout 1h
package benchmark
