package generation

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
)

// openQEMUID reads the id of QEMU's device vmgenid, which is the last 16 of the file's first 56 bytes. The
// kernel would skip to those with an exit to QEMU for each byte, but reads from the start with one instruction.
func openQEMUID(root string) (reader, error) {
	return openFile(filepath.Join(root, "sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw"))
}

// openQEMUEvent counts the ACPI events that vmgenid raises. It does so whenever QEMU loads a machine's
// state, whether the id has changed or not, and so at a live migration too. Anyone may read the count.
func openQEMUEvent(root string) (reader, error) {
	if _, err := os.Lstat(filepath.Join(root, "sys/bus/acpi/devices/QEMUVGID:00")); err != nil {
		return nil, err
	}
	own, err := openHead(filepath.Join(root, "sys/firmware/acpi/interrupts/gpe05"))
	if err != nil {
		return nil, err
	}
	all, err := openHead(filepath.Join(root, "sys/firmware/acpi/interrupts/gpe_all"))
	if err != nil {
		return nil, err
	}
	return eventReader(func() (uint64, error) { return countEvents(own) }, func() (uint64, error) { return countEvents(all) }), nil
}

// eventReader closes a gap. The kernel shows its count first, and then asks QEMU whether an event is waiting,
// so one that it handles in between is in neither. But that shows in the count of all events, which costs no exit.
func eventReader(own, all reader) reader {
	var handled uint64
	return func() (uint64, error) {
		for {
			events, err := own()
			if err != nil {
				return 0, err
			}
			before := handled
			if handled, err = all(); err != nil || handled == before {
				return events, err
			}
		}
	}
}

// countEvents reads a line such as "3  EN STS enabled". STS is an event that the kernel has yet to handle and count.
func countEvents(file *head) (uint64, error) {
	line, err := file.read()
	if err != nil {
		return 0, err
	}
	count, states, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	events, err := strconv.ParseUint(string(count), 10, 64)
	if bytes.Contains(states, []byte("STS")) {
		events++
	}
	return events, err
}
