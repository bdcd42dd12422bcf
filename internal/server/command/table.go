package command

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/joint"
)

var specs = slices.Concat(plainSpecs, collectionSpecs(), jointSpecs, []*Spec{manyRestoresSpec})

var plainSpecs = []*Spec{
	read("reg.get", 2, op.Versioned),
	read("reg.stamp", -2, op.Stamp).atomically(joint.Stamp, 1),
	write("reg.set", -3, op.Op{Code: op.Set, Expiry: op.NoExpiry}, parseRegSet).tied(op.IfLease, op.Bound),
	write("reg.add", -3, op.Op{Code: op.Add, Shape: op.VerdictNumber}, parseRegAdd).tied(op.IfLease),
	write("reg.patch", -4, op.Op{Code: op.Patch}, parseRegPatch).tied(op.IfLease),
	write("reg.del", -2, op.Op{Code: op.Delete}, parseConditions).tied(op.IfLease),
	readWith("reg.wait", -4, op.Wait, parseWait),
	write("reg.resolve", 3, op.Op{Code: op.Resolve}, parseResolve),
	write("lease.acquire", -4, op.Op{Code: op.Acquire, Shape: op.VerdictValue}, parseAcquire),
	write("lease.renew", 4, op.Op{Code: op.Renew}, parseRenew),
	write("lease.release", -3, op.Op{Code: op.Release}, parseRelease),
	readWith("lease.check", 3, op.Check, parseCheck),
	{Name: "once", Arity: -4, Write: true, FirstKey: 3, LastKey: 3, KeyStep: 1, form: formOnce},

	readWith("reg.dump", -2, op.Get, parseDump),
	write("reg.restore", -4, op.Op{Code: op.Restore, Expiry: op.NoExpiry}, parseRestore).tied(op.Bound),
	readWith("reg.floor", -2, op.Get, parseFloor),
	write("reg.raisefloor", -3, op.Op{Code: op.RaiseFloor}, parseRaiseFloor),

	read("get", 2, op.OldValue),
	read("mget", -2, op.OldValueList).keyByKey(joint.MGet),
	read("strlen", 2, op.Length),
	read("exists", -2, op.Applied).keyByKey(joint.Exists),
	read("touch", -2, op.Applied).keyByKey(joint.Exists),
	read("type", 2, op.TypeName),
	readWith("getrange", 4, op.GetRange, parseGetRange),
	readWith("substr", 4, op.GetRange, parseGetRange),

	write("set", -3, set(op.Always, op.OKOrNil), parseSet),
	write("setnx", 3, set(op.IfAbsent, op.Applied), parseValue),
	write("setex", 4, set(op.Always, op.OKOrNil), parseSetEx(inSeconds)),
	write("psetex", 4, set(op.Always, op.OKOrNil), parseSetEx(inMillis)),
	write("getset", 3, set(op.Always, op.OldValue), parseValue),
	write("mset", -3, set(op.Always, op.OKOrNil), parseValue).atomically(joint.MSet, 2),
	write("msetnx", -3, set(op.IfAbsent, op.Applied), parseValue).atomically(joint.MSetNX, 2),
	write("append", 3, op.Op{Code: op.Patch, Shape: op.Length, Flags: op.AtEnd}, parseValue),
	write("setrange", 4, op.Op{Code: op.Patch, Shape: op.Length}, parseRange),

	readWith("getbit", 3, op.GetBit, parseBitOffset),
	write("setbit", 4, op.Op{Code: op.SetBit}, parseSetBit),
	readWith("bitcount", -2, op.CountBits, parseBitRange),
	readWith("bitpos", -3, op.FindBit, parseBitPos),

	write("incr", 2, op.Op{Code: op.Add, Shape: op.Sum, Number: 1}, nil),
	write("decr", 2, op.Op{Code: op.Add, Shape: op.Sum, Number: -1}, nil),
	write("incrby", 3, op.Op{Code: op.Add, Shape: op.Sum}, parseIncrement),
	write("decrby", 3, op.Op{Code: op.Add, Shape: op.Sum}, parseDecrement),
	write("incrbyfloat", 3, op.Op{Code: op.AddFloat, Shape: op.Sum}, parseValue),
	write("increx", -2, op.Op{Code: op.Add, Shape: op.SumAndStep}, parseIncrEx),

	write("del", -2, op.Op{Code: op.Delete, Shape: op.Applied}, nil).keyByKey(joint.Del),
	write("unlink", -2, op.Op{Code: op.Delete, Shape: op.Applied}, nil).keyByKey(joint.Del),
	write("getdel", 2, op.Op{Code: op.Delete, Shape: op.OldValue}, nil),
	write("delifeq", 3, op.Op{Code: op.Delete, Shape: op.Applied, If: op.IfEqual}, parseMatch),
	write("delex", -2, op.Op{Code: op.Delete, Shape: op.Applied}, parseDelEx),

	write("expire", -3, expire, parseExpire(inSeconds)),
	write("pexpire", -3, expire, parseExpire(inMillis)),
	write("expireat", -3, expire, parseExpire(atSeconds)),
	write("pexpireat", -3, expire, parseExpire(atMillis)),
	write("persist", 2, op.Op{Code: op.Expire, Shape: op.Applied, Expiry: op.NoExpiry}, nil),
	write("getex", -2, op.Op{Code: op.Expire, Shape: op.OldValue}, parseGetEx),
	read("ttl", 2, op.TTLSeconds),
	read("pttl", 2, op.TTLMillis),
	read("expiretime", 2, op.DeadlineSeconds),
	read("pexpiretime", 2, op.DeadlineMillis),

	write("publish", 3, op.Op{Code: op.Publish, Shape: op.Applied}, parseValue),
	write("spublish", 3, op.Op{Code: op.Publish, Shape: op.Applied, Flags: op.Sharded}, parseValue),

	eval("eval", formEval, 0),
	eval("evalsha", formEvalSHA, 0),
	eval("eval_ro", formEval, op.ReadOnly),
	eval("evalsha_ro", formEvalSHA, op.ReadOnly),
}

var expire = op.Op{Code: op.Expire, Shape: op.Applied}

func set(condition op.Condition, shape op.Shape) op.Op {
	return op.Op{Code: op.Set, If: condition, Shape: shape, Expiry: op.NoExpiry}
}

func write(name string, arity int, base op.Op, parse parser) *Spec {
	return &Spec{Name: name, Arity: arity, Write: true, FirstKey: 1, LastKey: 1, KeyStep: 1, base: base, parse: parse}
}

func readWith(name string, arity int, code op.Code, parse parser) *Spec {
	s := write(name, arity, op.Op{Code: code}, parse)
	s.Write = false
	return s
}

func read(name string, arity int, shape op.Shape) *Spec {
	s := readWith(name, arity, op.Get, nil)
	s.base.Shape = shape
	return s
}

func eval(name string, form form, flags op.Flags) *Spec {
	return &Spec{Name: name, Arity: -3, Write: flags&op.ReadOnly == 0, Counted: true, form: form, base: op.Op{Code: op.Eval, Flags: flags}}
}

// keyByKey marks a command all of whose arguments are keys, and which need not be atomic across slots.
func (s *Spec) keyByKey(c joint.Command) *Spec {
	s.splits = true
	return s.atomically(c, 1)
}
