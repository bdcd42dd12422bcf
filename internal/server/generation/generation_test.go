package generation

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// machine is a folder that stands for a virtual machine's dev and sys.
type machine struct {
	t    testing.TB
	root string
}

// put writes over a file in place.
func (m machine) put(path string, at int64, data []byte) {
	path = filepath.Join(m.root, path)
	must(m.t, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	must(m.t, err)
	_, err = file.WriteAt(data, at)
	must(m.t, errors.Join(err, file.Close()))
}

func (m machine) vmclock(flags, disruption, generation uint64) {
	page := make([]byte, 4096)
	copy(page, "VCLK")
	for at, word := range map[int]uint64{16: disruption, 24: flags, 104: generation} {
		binary.LittleEndian.PutUint64(page[at:], word)
	}
	m.put("dev/vmclock0", 0, page)
}

func (m machine) event(line string) {
	m.put("sys/bus/acpi/devices/QEMUVGID:00", 0, nil)
	m.put("sys/firmware/acpi/interrupts/gpe05", 0, []byte(line))
	m.put("sys/firmware/acpi/interrupts/gpe_all", 0, []byte("      17\n"))
}

func (m machine) id(id string) {
	m.put("sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw", 40, []byte(id))
}

// log adds a record. A pipe gives them one at a time only if each is read before the next.
func (m machine) log(record string) {
	m.put("sys/bus/platform/drivers/vmgenid/VMGENCTR:00/modalias", 0, nil)
	path := filepath.Join(m.root, "dev/kmsg")
	must(m.t, os.MkdirAll(filepath.Dir(path), 0o700))
	_ = unix.Mkfifo(path, 0o600) // It may be there.
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(m.t, err)
	m.t.Cleanup(func() { pipe.Close() })
	_, err = pipe.WriteString(record)
	must(m.t, err)
}

func (m machine) open() *Guard {
	guard, err := Open(m.root)
	must(m.t, err)
	return guard
}

const (
	noEvent, eventWaits, eventCounted = "       0  EN     enabled\n", "       0  EN STS enabled\n", "       1  EN     enabled\n"
	fork                              = ",412,9170022,-;random: crng reseeded due to virtual machine fork\n"
)

func TestEachSourceShowsARevertAndNothingElse(t *testing.T) {
	for _, c := range []struct {
		name, source           string
		boot, harmless, revert func(machine)
	}{
		{"a generation, and not a migration", "vmclock",
			func(m machine) { m.vmclock(1<<8, 1, 1) }, func(m machine) { m.vmclock(1<<8|2, 2, 1) }, func(m machine) { m.vmclock(1<<8, 2, 2) }},
		{"a disruption marker alone", "vmclock",
			func(m machine) { m.vmclock(0, 1, 0) }, func(m machine) { m.vmclock(2, 1, 9) }, func(m machine) { m.vmclock(2, 2, 9) }},
		{"an event that the kernel has counted", "qemu-event",
			func(m machine) { m.event(noEvent) }, func(m machine) { m.event(noEvent) }, func(m machine) { m.event(eventCounted) }},
		{"an event that waits for the kernel", "qemu-event",
			func(m machine) { m.event(eventWaits) }, func(m machine) { m.event(eventCounted) }, func(m machine) { m.event("       1  EN STS enabled\n") }},
		{"the last byte of an id", "qemu-id",
			func(m machine) { m.id("0123456789abcdef") }, func(m machine) { m.id("0123456789abcdef-") }, func(m machine) { m.id("0123456789abcdeF") }},
		{"the kernel's line, and not a program's", "kernel-log",
			func(m machine) { m.log("6,1,2,-;booted\n") }, func(m machine) { m.log("13" + fork) }, func(m machine) { m.log("5" + fork) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := machine{t, t.TempDir()}
			c.boot(m)
			guard := m.open()
			if got := guard.Source().Name; got != c.source {
				t.Fatalf("it watches %s", got)
			}
			c.harmless(m)
			must(t, guard.Check(guard.Now()))
			if m.open().ID() != guard.ID() {
				t.Error("the next process has another id")
			}
			c.revert(m)
			if m.open().ID() == guard.ID() {
				t.Error("the next process has the same id after a revert")
			}
			c.revert(m) // A pipe gives each record to one reader.
			if err := guard.Check(guard.Now()); !errors.Is(err, ErrChanged) {
				t.Fatalf("after a revert: %v", err)
			}
			<-guard.Changed()
			if c.boot(m); guard.Check(guard.Now()) == nil {
				t.Error("it goes on once the generation is back")
			}
		})
	}
}

func TestTheBestSourceIsTaken(t *testing.T) {
	m := machine{t, t.TempDir()}
	if guard := m.open(); guard.Source() != (Source{None, "every revert"}) || guard.ID() != 0 || guard.Check(guard.Now()) != nil {
		t.Errorf("a bare machine has %+v, and the id %d", guard.Source(), guard.ID())
	}
	m.put("dev/vmclock0", 0, []byte("something else"))
	if got := m.open().Source(); got.Name != None || !strings.Contains(got.Misses, "vmclock0 is no vmclock") {
		t.Errorf("beside a source that cannot be read it has %+v", got)
	}
	for _, c := range []struct {
		add  func()
		want string
	}{
		{func() { m.log("") }, "kernel-log"}, {func() { m.id("x") }, "qemu-id"},
		{func() { m.event(noEvent) }, "qemu-event"}, {func() { m.vmclock(0, 0, 0) }, "vmclock"},
	} {
		if c.add(); m.open().Source().Name != c.want {
			t.Errorf("it has %+v, and not %s", m.open().Source(), c.want)
		}
	}
}

func TestABadChoiceIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, unix.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
	for choice, want := range map[string]string{
		"": "one of auto, none, vmclock", "vmgenid": "one of auto", dir + "/absent": "no such file", dir + "/pipe": "neither a file nor a folder",
	} {
		if _, err := Open(choice); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", choice, err)
		}
	}
}

func TestAnEventThatIsHandledDuringAReadingIsSeen(t *testing.T) {
	var handled uint64
	waiting := false
	read := eventReader(func() (uint64, error) {
		count := handled
		if waiting { // Another processor takes the interrupt, before this one asks whether an event waits.
			handled, waiting = handled+1, false
		}
		return count, nil
	}, func() (uint64, error) { return handled, nil })
	guard, err := newGuard(Source{}, read)
	must(t, err)
	waiting = true
	if err := guard.Check(guard.Now()); !errors.Is(err, ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestAReadingServesAllBytesThatWereMadeBeforeIt(t *testing.T) {
	var guard *Guard
	var readings int
	var during Stamp
	var failure error
	guard, err := newGuard(Source{}, func() (uint64, error) {
		readings, during = readings+1, guard.Now()
		return 0, failure
	})
	must(t, err)
	for made, i := guard.Now(), 0; i < 4; i++ {
		must(t, guard.Check(made))
	}
	if readings != 2 {
		t.Errorf("a step's four frames took %d readings", readings-1)
	}
	failure = errors.New("gone")
	if err := guard.Check(during); !errors.Is(err, failure) {
		t.Errorf("bytes that were made during the last reading got %v", err)
	}
}

func TestNothingThatIsMadeAfterARevertPasses(t *testing.T) {
	for range 200 {
		var generation, passed atomic.Uint64
		guard, err := newGuard(Source{}, func() (uint64, error) { return generation.Load(), nil })
		must(t, err)
		var writers sync.WaitGroup
		for range 4 {
			writers.Go(func() {
				for madeIn := generation.Load(); guard.Check(guard.Now()) == nil; madeIn = generation.Load() {
					if madeIn != 0 {
						t.Error("bytes of the new generation passed")
						return
					}
					if passed.Add(1) == 100 {
						generation.Store(1)
					}
				}
			})
		}
		writers.Wait()
	}
}

func BenchmarkReading(b *testing.B) {
	for name, boot := range map[string]func(machine){
		"none": func(machine) {}, "vmclock": func(m machine) { m.vmclock(0, 0, 0) }, "kernel-log": func(m machine) { m.log("") },
	} {
		b.Run(name, func(b *testing.B) {
			m := machine{b, b.TempDir()}
			boot(m)
			for guard := m.open(); b.Loop(); {
				if err := guard.Check(guard.Now()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
