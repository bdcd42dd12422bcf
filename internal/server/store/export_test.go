package store

import "os"

// Abandon has Close leave the directory as a crash does.
func (d *Disk) Abandon() { d.failed = os.ErrClosed }
