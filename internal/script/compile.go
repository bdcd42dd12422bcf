package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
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
	meterConcatenation(reflect.ValueOf(chunk))
	proto, err := lua.Compile(chunk, chunkName)
	if err != nil {
		return nil, compileError(err)
	}
	return proto, nil
}

func compileError(err error) error {
	return fmt.Errorf("ERR Error compiling script (new function): %s", strings.Join(strings.Fields(err.Error()), " "))
}

// concatName is a global that no script can spell.
const concatName = ".."

// meterConcatenation turns each use of the .. operator in a syntax tree into a
// call, because the interpreter would let a few instructions double a string
// until memory ran out.
func meterConcatenation(node reflect.Value) {
	switch node.Kind() {
	case reflect.Interface:
		if concat, ok := node.Interface().(*ast.StringConcatOpExpr); ok {
			node.Set(reflect.ValueOf(concatCall(concat)))
		}
		meterConcatenation(node.Elem())
	case reflect.Pointer:
		meterConcatenation(node.Elem())
	case reflect.Slice:
		for i := range node.Len() {
			meterConcatenation(node.Index(i))
		}
	case reflect.Struct:
		for i := range node.NumField() {
			meterConcatenation(node.Field(i))
		}
	}
}

func concatCall(concat *ast.StringConcatOpExpr) *ast.FuncCallExpr {
	// An operand yields one value, where a last argument would yield all.
	switch last := concat.Rhs.(type) {
	case *ast.FuncCallExpr:
		last.AdjustRet = true
	case *ast.Comma3Expr:
		last.AdjustRet = true
	}
	return &ast.FuncCallExpr{
		ExprBase:  concat.ExprBase,
		Func:      &ast.IdentExpr{ExprBase: concat.ExprBase, Value: concatName},
		Args:      []ast.Expr{concat.Lhs, concat.Rhs},
		AdjustRet: true,
	}
}
