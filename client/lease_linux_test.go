package client

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/internal/moment"
	"github.com/regrid/regrid/internal/tenure"
)

// In a bubble, Go's clock moves only while all goroutines sleep in Go. So a sleep in the kernel is like a suspend.
func TestLeaseRunsOutWhileTheMachineIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lease := &Lease{hold: tenure.Granted(nil, 1, MinLease, moment.Now())}
		lease.life, lease.end = context.WithCancelCause(t.Context())
		for left := syscall.NsecToTimespec(int64(MinLease)); errors.Is(syscall.Nanosleep(&left, &left), syscall.EINTR); {
			continue
		}
		if !errors.Is(lease.Err(), ErrLeaseLost) || lease.Deadline().After(time.Now()) {
			t.Errorf("got %v, and %v left", lease.Err(), time.Until(lease.Deadline()))
		}
	})
}
