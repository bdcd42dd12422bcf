package script

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
)

func (e *Engine) tableFunctions() functions {
	return functions{"concat": e.tableConcat, "insert": tableInsert, "maxn": e.tableMaxN, "remove": tableRemove, "sort": e.tableSort}
}

// item is t[i]. RawGetInt misses zero and the indexes beyond the array.
func item(t *lua.LTable, i int) lua.LValue {
	if i < 1 || i >= lua.MaxArrayIndex {
		return t.RawGetH(lua.LNumber(i))
	}
	return t.RawGetInt(i)
}

func (e *Engine) unpack(state *lua.LState) int {
	t := state.CheckTable(1)
	first, last := optInt(state, 2, 1), optInt(state, 3, t.Len())
	count := max(last-first+1, 0)
	if count > stackSlots {
		state.RaiseError("too many results to unpack")
	}
	e.spend(count / 4)
	for i := range count {
		state.Push(item(t, first+i))
	}
	return count
}

func tableInsert(state *lua.LState) int {
	switch t := state.CheckTable(1); state.GetTop() {
	case 2:
		t.RawSetInt(t.Len()+1, state.Get(2))
	case 3:
		t.Insert(checkInt(state, 2), state.Get(3))
	default:
		state.RaiseError("wrong number of arguments to 'insert'")
	}
	return 0
}

// tableRemove replaces a stock function that takes the array's last cell even
// if that is nil, and does the same for a position below 1.
func tableRemove(state *lua.LState) int {
	t := state.CheckTable(1)
	length := t.Len()
	if i := optInt(state, 2, length); i >= 1 && i <= length {
		return push(state, t.Remove(i))
	}
	return 0
}

func (e *Engine) tableMaxN(state *lua.LState) int {
	t, highest := state.CheckTable(1), lua.LNumber(0)
	t.ForEach(func(key, _ lua.LValue) {
		e.spend(1)
		if index, ok := key.(lua.LNumber); ok {
			highest = max(highest, index)
		}
	})
	return push(state, highest)
}

func (e *Engine) tableConcat(state *lua.LState) int {
	t, separator := state.CheckTable(1), ""
	if state.Get(2) != lua.LNil {
		separator = checkText(state, 2)
	}
	out := builder{budget: &e.budget}
	for i, last := optInt(state, 3, 1), optInt(state, 4, t.Len()); i <= last; i++ {
		text, ok := asText(item(t, i))
		if !ok {
			state.RaiseError("invalid value (at index %d) in table for 'concat'", i)
		}
		if out.add(text); i < last {
			out.add(separator)
		}
	}
	return push(state, out.value())
}

func (e *Engine) tableSort(state *lua.LState) int {
	t, custom := state.CheckTable(1), state.OptFunction(2, nil)
	e.spend(t.Len())
	items := make([]lua.LValue, t.Len())
	for i := range items {
		items[i] = t.RawGetInt(i + 1)
	}
	slices.SortFunc(items, func(a, b lua.LValue) int {
		if e.less(custom, a, b) {
			return -1
		}
		return 1
	})
	for i, item := range items {
		t.RawSetInt(i+1, item)
	}
	return 0
}

func (e *Engine) less(custom *lua.LFunction, a, b lua.LValue) bool {
	e.spend(2)
	if custom == nil {
		return e.state.LessThan(a, b)
	}
	push(e.state, custom, a, b)
	e.state.Call(2, 1)
	defer e.state.Pop(1)
	return e.state.ToBool(-1)
}
