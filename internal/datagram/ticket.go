package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/regrid/regrid/internal/prefetch"
)

// A ticket is a cookie as in Network Time Security (RFC 8915, section 6): the client's two keys and its login, sealed
// under a key that only nodes have. So a node keeps nothing for a client, and any node serves any ticket.
//
//	ticket: key's id 4 | nonce 12 | sealed(key to the node 32, key to the client 32, login 16) 16

const (
	keySize    = len(Key{})
	keyIDSize  = 4
	heldSize   = 2*keySize + len(Login{})
	ticketSize = keyIDSize + nonceSize + heldSize + tagSize
)

// Login stands for the user and the password with which a ticket was got. A node looks it up for each packet.
type Login [16]byte

// Ticket is what a client needs in order to send datagrams. It is a secret, and is safe for concurrent use.
type Ticket struct {
	sealed           [ticketSize]byte
	toNode, toClient cipher.AEAD
}

// ParseTicket reads the reply to CLIENT TICKET.
func ParseTicket(reply []byte) (*Ticket, error) {
	if len(reply) != ticketSize+2*keySize {
		return nil, errors.New("the reply to CLIENT TICKET is malformed")
	}
	toNode, err := chacha20poly1305.New(reply[ticketSize:][:keySize])
	if err != nil {
		return nil, err
	}
	toClient, err := chacha20poly1305.New(reply[ticketSize+keySize:])
	return &Ticket{sealed: [ticketSize]byte(reply), toNode: toNode, toClient: toClient}, err
}

// Prefetch asks for the memory of its keys. It is for a program with thousands of tickets.
func (t *Ticket) Prefetch() {
	for _, aead := range [...]cipher.AEAD{t.toNode, t.toClient} {
		prefetch.Line((*byte)(reflect.ValueOf(aead).UnsafePointer()))
	}
}

// Secret is random, and yields one of the keys under which tickets are sealed.
type Secret [32]byte

// NewSecret draws one.
func NewSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// BoundTo returns a secret that takes both this one and another to know.
func (s Secret) BoundTo(other []byte) Secret {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("regrid bound secret"))
	mac.Write(other)
	return Secret(mac.Sum(nil))
}

// MarshalText gives the secret in hex.
func (s Secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText reverses MarshalText.
func (s *Secret) UnmarshalText(text []byte) error {
	if len(text) != 2*len(s) {
		return errors.New("a secret for tickets has the wrong length")
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// Keyring is the keys with which a node issues and opens tickets. It never changes.
type Keyring struct {
	// keys has the issuing one first.
	keys []ticketKey
}

type ticketKey struct {
	id      uint32
	aead    cipher.AEAD
	retired bool
}

// NewKeyring issues tickets under the current secret. It also opens those of the next, which other nodes may
// have made current already, and those of retired ones, whose holders are told to get new tickets.
// It fails only in FIPS 140-only mode.
func NewKeyring(current, next Secret, retired ...Secret) (*Keyring, error) {
	return KeyringOf([]Secret{current, next}, retired)
}

// KeyringOf is NewKeyring for any number of secrets. It issues under the first.
func KeyringOf(live, retired []Secret) (*Keyring, error) {
	k := new(Keyring)
	for i, secret := range slices.Concat(live, retired) {
		key, err := deriveKey(secret)
		if err != nil {
			return nil, err
		}
		key.retired = i >= len(live)
		k.keys = append(k.keys, key)
	}
	return k, nil
}

func deriveKey(secret Secret) (ticketKey, error) {
	derived, err := hkdf.Expand(sha256.New, secret[:], "regrid ticket key", keyIDSize+keySize)
	if err != nil {
		return ticketKey{}, err
	}
	block, err := aes.NewCipher(derived[keyIDSize:])
	if err != nil {
		return ticketKey{}, err
	}
	aead, err := cipher.NewGCM(block)
	return ticketKey{id: binary.LittleEndian.Uint32(derived), aead: aead}, err
}

// Issue returns the reply to CLIENT TICKET: a ticket, and its two keys.
func (k *Keyring) Issue(login Login) []byte {
	var nonce Nonce
	keys := make([]byte, 2*keySize)
	rand.Read(keys)
	rand.Read(nonce[:]) // It comes last, so that a snapshot cannot part a nonce from its text.
	key := &k.keys[0]
	id := binary.LittleEndian.AppendUint32(nil, key.id)
	return slices.Concat(id, nonce[:], key.aead.Seal(nil, nonce[:], slices.Concat(keys, login[:]), id), keys)
}

// open decrypts a ticket into held.
func (k *Keyring) open(ticket []byte, held *[heldSize]byte) (retired, ok bool) {
	id, nonce, sealed := ticket[:keyIDSize], ticket[keyIDSize:][:nonceSize], ticket[keyIDSize+nonceSize:]
	for i := range k.keys {
		if key := &k.keys[i]; key.id == binary.LittleEndian.Uint32(id) {
			if _, err := key.aead.Open(held[:0], nonce, sealed, id); err == nil {
				return key.retired, true
			}
		}
	}
	return false, false
}
