package backup

import (
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"
)

func FuzzAPlainLineIsWrittenAsByPackageJSON(f *testing.F) {
	f.Add("zone:é", `{"a":"<\n\u2028>\\"}`+"\x00\u2028", int64(3), int64(0))
	f.Add("", "", int64(1<<53), int64(1799157600000))
	f.Fuzz(func(t *testing.T, key, value string, version, expires int64) {
		l, _ := (&register{key: key, value: value, version: version, expires: expires}).line()
		if !l.isPlain() {
			return
		}
		if want, err := json.Marshal(&l); err != nil || string(l.appendPlain(nil)) != string(want) {
			t.Errorf("got %s, want %s: %v", l.appendPlain(nil), want, err)
		}
	})
}

func FuzzAPlainLineIsReadAsByPackageJSON(f *testing.F) {
	const text = `{"key":"a\"\\","version":12,"value":"é\u00e9","expires_unix_ms":1799157600000,"crc32":77}`
	if !new(plain).read([]byte(text), new(line)) {
		f.Fatal("a plain line is left to package json")
	}
	check := func(t testing.TB, text []byte) {
		var got, want line
		if new(plain).read(text, &got) && json.Unmarshal(text, &want, strictly) != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %+v, want %+v", text, got, want)
		}
	}
	for at := range len(text) {
		check(f, []byte(text[:at]))
		for _, other := range []string{"", "0", `"`, `\`, "\n", "\xff", "-", "9999999999999999999"} {
			check(f, []byte(text[:at]+other+text[at+1:]))
		}
	}
	f.Add([]byte(text))
	f.Fuzz(func(t *testing.T, text []byte) { check(t, text) })
}
