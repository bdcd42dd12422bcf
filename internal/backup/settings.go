package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/quota"
)

// Settings are those of a cluster that say what its keys' names mean. The fields are named as in its status.
type Settings struct {
	Channels channel.Prefixes `json:"channels,omitempty"`
	Prefixes []quota.Prefix   `json:"prefixes,omitempty"`
}

// ReadSettings returns nil if the user may not ask for them.
func ReadSettings(ctx context.Context, c Querier) (*Settings, error) {
	reply, err := c.Query(ctx, "REGRID", "STATUS")
	if errors.Is(err, client.ErrDenied) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("ask for the channels and the prefixes' limits: %w", err)
	}
	var s Settings
	status, _ := reply.(string)
	if err := json.Unmarshal([]byte(status), &s); err != nil {
		return nil, unexpected("REGRID STATUS", reply)
	}
	slices.SortFunc(s.Prefixes, func(a, b quota.Prefix) int { return strings.Compare(a.Text, b.Text) })
	return &s, nil
}

// Without returns those whose prefixes the others do not name.
func (s Settings) Without(others Settings) Settings {
	return Settings{
		Channels: slices.DeleteFunc(slices.Clone(s.Channels), func(p string) bool { return slices.Contains(others.Channels, p) }),
		Prefixes: slices.DeleteFunc(slices.Clone(s.Prefixes), func(p quota.Prefix) bool {
			return slices.ContainsFunc(others.Prefixes, func(other quota.Prefix) bool { return other.Text == p.Text })
		}),
	}
}

func (s *Settings) validate() error {
	if s == nil {
		return nil
	}
	return errors.Join(s.Channels.Validate(), quota.Validate(s.Prefixes))
}

// appendChecked appends what the end line's checksum covers of them.
func (s *Settings) appendChecked(text []byte) []byte {
	if s == nil {
		return text
	}
	for _, p := range s.Channels {
		text = fmt.Appendf(text, ";%s", p)
	}
	for _, p := range s.Prefixes {
		text = fmt.Appendf(text, ";%d,%s", p.Limit, p.Text)
	}
	return text
}
