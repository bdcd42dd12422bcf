package backup

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/client"
)

// Only one page differs from the others, as if its node had other rights for the user, or were older.
func TestAnExportIsWholeOnlyIfEachPageWas(t *testing.T) {
	const denied = client.ServerError("NOPERM")
	for _, page := range []string{decimal(cursorAt(5 * slotsPerScan)), "CUT"} {
		for refusal, want := range map[error]string{nil: "", denied: "not allowed to read", errSyntax: "does not say whether"} {
			var file bytes.Buffer
			cluster := emptyCluster(func(words []string) error {
				if slices.Contains(words, "ALL") && slices.Contains(words, page) {
					return refusal
				}
				return nil
			})
			if _, err := ExportUnder(t.Context(), cluster, "", &file, func(string, int64, int64) {}); err != nil {
				t.Fatal(err)
			}
			header, end, _ := strings.Cut(file.String(), "\n")
			end, _, _ = strings.Cut(end, `,"crc32"`)
			text := header + "\n" + `{"key":"p:a","version":1,"value":""}` + "\n" + strings.Replace(end, `"registers":0`, `"registers":1`, 1) + "}\n"
			options := ImportOptions{Replace: true, Scope: Scope{Prefix: "p:"}, Progress: func(string, int64, int64) {}}
			_, err := CheckFor(t.Context(), strings.NewReader(text), options)
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("with %v for the page %s, --replace got %v, not %q", refusal, page, err, want)
			}
		}
	}
}
