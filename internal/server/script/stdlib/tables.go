package stdlib

import "github.com/regrid/regrid/internal/server/script/lua"

func tableLibrary() Fields {
	return Functions{
		"concat": tableConcat, "insert": tableInsert, "maxn": tableMaxN, "remove": tableRemove, "sort": tableSort,
		"getn": func(t *lua.Thread) int { return t.Return(lua.Int(t.Len(t.TableArg(1)))) },
	}.Fields("table.", "foreach foreachi setn")
}

// list is a table that is used by index, without metamethods.
type list struct {
	*lua.Thread
	table *lua.Table
}

func listArg(t *lua.Thread) list { return list{t, t.TableArg(1)} }

func (l list) length() int { return l.Len(l.table) }

func (l list) get(i int) lua.Value { return l.Get(l.table, lua.Int(i)) }

func (l list) set(i int, v lua.Value) { l.Set(l.table, lua.Int(i), v) }

// move pays a step for every few items.
func (l list) move(from, to int) {
	if from%4 == 0 {
		l.Spend(1)
	}
	l.Move(l.table, from, to)
}

func unpack(t *lua.Thread) int {
	l := listArg(t)
	first, last := t.OptionalInt(2, 1), t.OptionalInt(3, l.length())
	count := max(last-first+1, 0)
	t.Spend(count / 4)
	for i := range count {
		t.Push(l.get(first + i))
	}
	return count
}

func tableInsert(t *lua.Thread) int {
	l := listArg(t)
	switch end := l.length() + 1; len(t.Args()) {
	case 2:
		l.set(end, t.Arg(2))
	case 3:
		at := t.IntArg(2)
		for i := end; i > at; i-- {
			l.move(i-1, i)
		}
		l.set(at, t.Arg(3))
	default:
		t.Errorf("wrong number of arguments to 'insert'")
	}
	return 0
}

func tableRemove(t *lua.Thread) int {
	l := listArg(t)
	last := l.length()
	at := t.OptionalInt(2, last)
	if at < 1 || at > last {
		return 0
	}
	removed := l.get(at)
	for ; at < last; at++ {
		l.move(at+1, at)
	}
	l.set(last, lua.Nil)
	return t.Return(removed)
}

func tableMaxN(t *lua.Thread) int {
	table, highest := t.TableArg(1), 0.0
	for key, _ := t.Next(table, lua.Nil); !key.IsNil(); key, _ = t.Next(table, key) {
		if key.Kind() == lua.KindNumber {
			highest = max(highest, key.Float())
		}
	}
	return t.Return(lua.Number(highest))
}

func tableConcat(t *lua.Thread) int {
	separator, l, out := optionalText(t, 2, ""), listArg(t), builder{thread: t}
	for i, last := t.OptionalInt(3, 1), t.OptionalInt(4, l.length()); i <= last; i++ {
		text, ok := t.ToText(l.get(i))
		if !ok {
			t.Errorf("invalid value (%s) at index %d in table for 'concat'", l.get(i).Kind(), i)
		}
		out.add(text)
		if i < last {
			out.add(separator)
		}
	}
	return t.Return(out.value())
}

// sorter is a quicksort with the median of three. It is not stable, so only the very
// comparisons and swaps of Lua's own leave equal items in Lua's order.
type sorter struct {
	list
	custom lua.Value
}

func tableSort(t *lua.Thread) int {
	s := sorter{listArg(t), t.Arg(2)}
	if !s.custom.IsNil() && s.custom.Kind() != lua.KindFunction {
		t.WrongArg(2, lua.KindFunction)
	}
	s.sort(1, s.length())
	return 0
}

func (s *sorter) less(a, b lua.Value) bool {
	s.Spend(1)
	if s.custom.IsNil() {
		return s.Less(a, b)
	}
	return s.Call(s.custom, a, b).Truthy()
}

func (s *sorter) swap(i, j int) {
	a, b := s.get(i), s.get(j)
	s.set(i, b)
	s.set(j, a)
}

// order reports whether it had to swap two items.
func (s *sorter) order(i, j int) bool {
	swapped := s.less(s.get(j), s.get(i))
	if swapped {
		s.swap(i, j)
	}
	return swapped
}

func (s *sorter) sort(low, high int) {
	for low < high {
		s.order(low, high)
		if high-low == 1 {
			return
		}
		middle := (low + high) / 2
		if !s.order(low, middle) {
			s.order(middle, high)
		}
		if high-low == 2 {
			return
		}
		if at := s.partition(low, middle, high); at-low < high-at {
			s.sort(low, at-1)
			low = at + 1
		} else {
			s.sort(at+1, high)
			high = at - 1
		}
	}
}

// partition returns the final place of the middle item.
func (s *sorter) partition(low, middle, high int) int {
	pivot := s.get(middle)
	s.swap(middle, high-1)
	for i, j := low+1, high-2; ; i, j = i+1, j-1 {
		for ; s.less(s.get(i), pivot); i++ {
			s.checkOrder(i <= high)
		}
		for ; s.less(pivot, s.get(j)); j-- {
			s.checkOrder(j >= low)
		}
		if j < i {
			s.swap(high-1, i)
			return i
		}
		s.swap(i, j)
	}
}

func (s *sorter) checkOrder(inRange bool) {
	if !inRange {
		s.Errorf("invalid order function for sorting")
	}
}
