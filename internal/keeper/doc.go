// Package keeper makes Linux close a killed process's sockets at once.
//
// Linux frees a dead process's memory before it closes its files, which takes about 15 ms for
// each 100 MB in small pages. Until then no peer or client knows of the death. But memory is
// freed by the last process that uses it. The keeper is a child that shares the memory and
// none of the sockets, and sleeps until its parent's files have been closed.
// So a mapping outlasts the process by some milliseconds, and must not hold a lock.
//
// It exists on linux/amd64. Elsewhere Start does nothing. See journal/failover.md.
package keeper
