package backup

import (
	"reflect"
	"strings"
	"testing"
)

func TestANewFieldRaisesTheFormatVersion(t *testing.T) {
	fieldsOf := map[int]string{
		2: "format format_version started key key_base64 version value value_base64 expires_unix_ms lease_token lease_ttl_ms " +
			"registers highest_version latest_id_unix_ms",
		3: "format format_version started key key_base64 version value value_base64 expires_unix_ms lease_token lease_ttl_ms " +
			"registers highest_version latest_id_unix_ms crc32",
		4: "format format_version started prefix prefix_base64 key key_base64 version value value_base64 expires_unix_ms lease_token lease_ttl_ms " +
			"bound_to bound_to_base64 bound_token type items items_base64 registers highest_version latest_id_unix_ms crc32",
	}
	fieldsOf[5] = strings.Replace(fieldsOf[4], "bound_token", "bound_token bound_holder_base64", 1)
	fieldsOf[6] = strings.Replace(fieldsOf[5], "registers", "registers filtered", 1)
	fieldsOf[7] = strings.Replace(fieldsOf[6], "crc32", "settings crc32", 1)
	var fields []string
	for field := range reflect.TypeFor[line]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		fields = append(fields, name)
	}
	if got := strings.Join(fields, " "); got != fieldsOf[formatVersion] {
		t.Errorf("version %d has the fields %q, not %q", formatVersion, fieldsOf[formatVersion], got)
	}
}
