package table

import "github.com/zeebo/xxh3"

// Hash is a key's hash, the same on every node.
type Hash uint64

// HashOf returns the key's hash.
func HashOf(key []byte) Hash { return Hash(xxh3.Hash(key)) }

// Position is a place in the order in which a slot's keys are visited. It
// depends on the key alone, so it means the same on every node and at any time.
type Position uint64

// End is the position after all keys.
const End Position = 1 << 32

// Position returns the position of a key with this hash.
func (h Hash) Position() Position { return Position(h >> 32) }

// PositionOf returns the key's position.
func PositionOf(key []byte) Position { return HashOf(key).Position() }

// Digest is a sum over the key and first ballot of live registers.
type Digest struct{ Hi, Lo uint64 }

func (d Digest) plus(e Digest) Digest  { return Digest{d.Hi + e.Hi, d.Lo + e.Lo} }
func (d Digest) minus(e Digest) Digest { return Digest{d.Hi - e.Hi, d.Lo - e.Lo} }

// digestOf is a live register's term in a digest. It starts from the hash that the lookup
// has already paid for. Two first ballots of one key never give the same term: Lo and Hi
// together determine Seq, and then Lo determines Epoch.
func digestOf(h Hash, firstBallot Ballot) Digest {
	lo := mix(uint64(h) ^ (firstBallot.Seq*0x9e3779b97f4a7c15 + uint64(firstBallot.Epoch)*0xd6e8feb86659fd93))
	return Digest{mix(lo + firstBallot.Seq), lo}
}

// mix is the finaliser of SplitMix64, a bijection in which each bit affects all others.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (r Record) digest() Digest {
	if !r.Live() {
		return Digest{}
	}
	return digestOf(HashOf(r.Key()), r.FirstBallot())
}
