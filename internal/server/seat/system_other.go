//go:build !linux

package seat

import "time"

// seatless is a system on which a thread cannot choose its CPUs.
type seatless struct{}

func newSystem() system { return seatless{} }

func (seatless) processTime() time.Duration { return 0 }
func (seatless) confine(part) bool          { return false }
func (seatless) roam(bool)                  {}
func (seatless) release()                   {}
func (seatless) waited() time.Duration      { return 0 }
