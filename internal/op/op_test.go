package op

import (
	"errors"
	"math"
	"reflect"
	"strconv"
	"strings"
	"testing"
)

func TestParseID(t *testing.T) {
	const millis = 0x017f22e279b0
	uuid, _ := ParseID([]byte("017f22e2-79b0-7cc3-98c4-dc0c0c07398f"))
	if uuid.Time != millis*1000 {
		t.Fatalf("the UUID's time is %d", uuid.Time)
	}
	for _, spelling := range []string{
		"017F22E2-79B0-7CC3-98C4-DC0C0C07398F", "017f22e279b07cc398c4dc0c0c07398f", "01FWHE4YDGFK1SHH6W1G60EECF", "01fwhe4ydgfk1shh6w1g60eecf",
	} {
		if id, err := ParseID([]byte(spelling)); err != nil || id != uuid {
			t.Errorf("%s: got %v, %v, want %v", spelling, id, err, uuid)
		}
	}
	first, _ := ParseID([]byte("host:pay:7"))
	second, _ := ParseID([]byte("host:pay:8"))
	if first.Lane != second.Lane || first.Time != 7 || second.Time != 8 {
		t.Errorf("one lane gave %v and %v", first, second)
	}
	for _, bad := range []string{
		"", "7", ":7", "a:", "a:0", "a:-1", "a:1x", "a:99999999999999999999", strings.Repeat("a", MaxLane+1) + ":7",
		"017f22e2-79b0-4cc3-98c4-dc0c0c07398f", "017f22e2-79b0-7cc3-98c4-dc0c0c07398g", "81FWHE4YDGFK1SHH6W1G60EECF", "01FWHE4YDGFK1SHH6W1G60EECU",
	} {
		if _, err := ParseID([]byte(bad)); !errors.Is(err, ErrBadID) {
			t.Errorf("%q: %v", bad, err)
		}
	}
}

func TestReplyRoundTrip(t *testing.T) {
	numbers := []int64{0, 127, 128, -1, math.MaxInt64, math.MinInt64}
	encoded := AppendArray(nil, len(numbers)+int(faultEnd)-1)
	for _, n := range numbers {
		encoded = AppendInt(encoded, n)
	}
	for f := Fault(1); f < faultEnd; f++ {
		encoded = AppendFault(encoded, f)
	}
	reply, err := ParseReply(encoded)
	if err != nil {
		t.Fatal(err)
	}
	for i, item := range reply.Items {
		if i < len(numbers) && (item.Int != numbers[i] || item.Err() != nil) {
			t.Errorf("got %+v, want %d", item, numbers[i])
		}
		if fault := Fault(i - len(numbers) + 1); i >= len(numbers) && !errors.Is(item.Err(), fault) {
			t.Errorf("got %+v, want %v", item, fault)
		}
	}
	if _, err := ParseReply(encoded[:len(encoded)-1]); err == nil {
		t.Error("a short reply was accepted")
	}
}

func TestIDWithAcks(t *testing.T) {
	acks, _ := ParseID([]byte("ack~a:b@7"))
	plain, _ := ParseID([]byte("ack~a:b:7"))
	mail, _ := ParseID([]byte("ack~a@b:7"))
	if !acks.Acks() || acks.Time != 7 || plain.Acks() || plain.Lane != acks.Lane || mail.Acks() || mail.Time != 7 {
		t.Fatalf("got %+v, %+v and %+v", acks, plain, mail)
	}
	add := Op{Code: Add, Number: 1}
	var got Op
	if !got.Decode(AppendWithID(nil, acks, AppendWithID(nil, plain, add.Append(nil)))) || got.ID != acks || got.Number != 1 {
		t.Fatalf("got %+v", got)
	}
}

func TestOnlyALaneThatDeclaresItAcknowledges(t *testing.T) {
	for text, want := range map[string]Form{
		"ack~a@7": Acking, "ack~a:7": Lasting, "a@7": PlainAt, "a:7": Plain,
		"ack@7": PlainAt, "pay.ack~@7": PlainAt, "017f22e279b07cc398c4dc0c0c07398f": Lasting,
	} {
		id, err := ParseID([]byte(text))
		encoded := (&Op{Code: Resolve, ID: id}).Append(nil)
		var got Op
		if err != nil || id.Form != want || !got.Decode(encoded) || got.ID != id {
			t.Errorf("%s is %+v (%v), and decoded %+v", text, id, err, got.ID)
		}
	}
}

func TestTheLargestOperationHasRoomForAnID(t *testing.T) {
	o := Op{Code: Multi, Items: make([]byte, MaxSize-100)}
	o.Items = make([]byte, len(o.Items)+MaxSize-len(o.Append(nil)))
	largest := o.Append(nil)
	o.Items = append(o.Items, 0)
	id := ID{Lane: 1, Time: 2, Form: Acking}
	if tooLarge := o.Append(nil); len(largest) != MaxSize || !o.Decode(AppendWithID(nil, id, largest)) || o.Decode(tooLarge) {
		t.Errorf("%d bytes should be the most, with or without an id", len(largest))
	}
}

func FuzzDecode(f *testing.F) {
	text := []byte("text")
	full := Op{Restore, Dump, IfEqual, ExpireAt, NoKey, Hash, ID{Lane: 1, Time: 2, Form: Acking}, 999, Bound, 2, 9, -3, -4, 5, 6, 8, 7, 10, text, text, text, text, text, text, text, text}
	var decoded Op
	if !decoded.Decode(full.Append(nil)) || !reflect.DeepEqual(decoded, full) {
		f.Fatalf("got %+v, want %+v", decoded, full)
	}
	f.Add(full.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var o, again Op
		if o.Decode(encoded) && (!again.Decode(o.Append(nil)) || string(again.Append(nil)) != string(o.Append(nil))) {
			t.Fatalf("%+v came back as %+v", o, again)
		}
	})
}

func FuzzParseInt(f *testing.F) {
	for _, seed := range []string{"0", "-0", "01", "+1", "-9223372036854775808", "9223372036854775808", "-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseInt(text, 10, 64)
		canonical := err == nil && strconv.FormatInt(want, 10) == text
		if got, ok := ParseInt([]byte(text)); ok != canonical || (ok && got != want) {
			t.Fatalf("got %d, %v", got, ok)
		}
	})
}
