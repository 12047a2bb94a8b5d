// Package subprocess holds the platform-specific attributes of child processes.
package subprocess
