package datagram

import (
	"crypto/cipher"
	"fmt"
	"reflect"

	"golang.org/x/crypto/chacha20poly1305"
)

// anyKey is a cipher for a node, which has another key for each packet. To make one for each would be nearly all of
// a busy node's garbage, and each collection stalls it for 10 to 25 ms. The library has no call that changes a key, but
// its cipher is nothing but the key, so that is overwritten. The zero value is ready, for one goroutine.
type anyKey struct {
	aead cipher.AEAD
	key  *Key
}

func (c *anyKey) with(key *Key) cipher.AEAD {
	if c.aead == nil {
		c.init()
	}
	*c.key = *key
	return c.aead
}

// init makes sure of the library's layout, since a key that did not change would seal everything alike.
func (c *anyKey) init() {
	probe := Key{1, 2, 3, 31: 4}
	aead, err := chacha20poly1305.New(probe[:]) // It fails only in FIPS 140-only mode, in which there is no Keyring.
	value := reflect.ValueOf(aead)
	if err != nil || value.Type().Elem().Size() != uintptr(keySize) || *(*Key)(value.UnsafePointer()) != probe {
		panic(fmt.Sprintf("datagram: a %T is not just its key: %v", aead, err))
	}
	c.aead, c.key = aead, (*Key)(value.UnsafePointer())
}
