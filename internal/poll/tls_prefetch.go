package poll

import (
	"reflect"
	"unsafe"

	"github.com/regrid/regrid/internal/prefetch"
)

// On one of thousands of connections, crypto/tls follows four pointers to its keys, and each is a cache miss. This file finds
// their targets once, so that they can be fetched together. Nothing is read through them, so a wrong one costs only time.

// cipherMemory is the objects that one direction's cipher consists of.
type cipherMemory [2][]byte

// findCiphers finds less, or nothing, if crypto/tls has changed.
func (t *secure) findCiphers() {
	conn := reflect.ValueOf(t.conn).Elem()
	t.in, t.out = cipherOf(fieldOf(conn, "in")), cipherOf(fieldOf(conn, "out"))
}

func cipherOf(v reflect.Value) (found cipherMemory) {
	for i, name := range [...]string{"cipher", "aead"} {
		if v = fieldOf(v, name); v.Kind() != reflect.Interface || v.Elem().Kind() != reflect.Pointer || v.Elem().IsNil() {
			break
		}
		v = v.Elem().Elem()
		found[i] = unsafe.Slice((*byte)(v.Addr().UnsafePointer()), v.Type().Size())
	}
	return found
}

func fieldOf(v reflect.Value, name string) reflect.Value {
	if v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return v.FieldByName(name)
}

// Prefetch starts to load what TLS will need for a Write, or else for input.
func (s *Socket) Prefetch(toWrite bool) {
	t := s.secure
	if t == nil {
		return
	}
	prefetch.Value(t)
	cipher := &t.out
	if !toWrite {
		cipher = &t.in
		prefetch.Line(t.wire.lastRead)
	}
	prefetch.Value(t.conn)
	prefetch.Slice(cipher[0])
	prefetch.Slice(cipher[1])
}
