package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"
)

// MaxSource bounds a script. Its source travels with each run, and the owner
// compiles it between other operations.
const MaxSource = 16 << 10

const chunkName = "user_script"

// Digest is a SHA-1 in lower-case hex.
type Digest [2 * sha1.Size]byte

// DigestOf returns the name by which EVALSHA knows a script.
func DigestOf(source []byte) (d Digest) {
	sum := sha1.Sum(source)
	hex.Encode(d[:], sum[:])
	return d
}

// Check returns the error line for a script that does not compile.
func Check(source []byte) error {
	_, err := compile(source)
	return err
}

func compile(source []byte) (*lua.FunctionProto, error) {
	if len(source) > MaxSource {
		return nil, fmt.Errorf("ERR script is longer than %d bytes", MaxSource)
	}
	chunk, err := parse.Parse(bytes.NewReader(source), chunkName)
	if err != nil {
		return nil, compileError(err)
	}
	if err := rewrite(chunk); err != nil {
		return nil, compileError(err)
	}
	proto, err := lua.Compile(chunk, chunkName)
	if err != nil {
		return nil, compileError(err)
	}
	return proto, nil
}

func compileError(err error) error {
	return fmt.Errorf("ERR Error compiling script (new function): %s", strings.Join(strings.Fields(err.Error()), " "))
}
