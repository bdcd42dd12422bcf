package status

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Credentials is what a node says of its own.
type Credentials struct {
	// Expires is the Unix time at which the certificate in File ends. Expiring says that it is near.
	Expires  int64  `json:"expires"`
	File     string `json:"file"`
	Expiring bool   `json:"expiring,omitempty"`
	// Refusal says why the files on its disk are not the ones in use, if they are not.
	Refusal string `json:"refusal,omitempty"`
}

// expiryNote and refusalNote are formats for problems.about, or empty.
func (c Credentials) expiryNote() string {
	if !c.Expiring {
		return ""
	}
	return fmt.Sprintf("On %%s the certificate in %s lasts only until %s.", c.File, time.Unix(c.Expires, 0).UTC().Format(time.RFC3339))
}

func (c Credentials) refusalNote() string {
	if c.Refusal == "" {
		return ""
	}
	return "On %s the old credentials are still in use: " + strings.NewReplacer("%", "%%", "\n", "; ").Replace(c.Refusal) + "."
}

func (p *problems) aboutCredentials(nodes []Node) {
	p.aboutEach(nodes, Credentials.expiryNote,
		"After that no client or node can connect. Renew node.pem with 'regrid creds --renew'; for ca.pem, replace the authority.")
	p.aboutEach(nodes, Credentials.refusalNote, "Mend the files. The node would not start with them.")
}

// aboutEach makes one problem of all the nodes that have the same note.
func (p *problems) aboutEach(nodes []Node, noteOf func(Credentials) string, action string) {
	made := []string{""}
	for _, n := range nodes {
		if note := noteOf(n.Credentials); !slices.Contains(made, note) {
			made = append(made, note)
			p.about(nodes, func(n Node) bool { return noteOf(n.Credentials) == note }, note, action)
		}
	}
}
