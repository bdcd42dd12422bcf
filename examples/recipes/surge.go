package recipes

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/regrid/regrid/client"
)

// ReportScript moves a multiplier toward a report, and keeps it from 1 to a ceiling.
const ReportScript = `local demand, weight, ceiling = tonumber(ARGV[1]), tonumber(ARGV[2]), tonumber(ARGV[3])
if not (demand and demand >= 0 and demand < math.huge) then return redis.error_reply('ERR demand is not a number from 0') end
if not (weight >= 0 and weight <= 1 and ceiling >= 1) then return redis.error_reply('ERR weight is from 0 to 1, and ceiling from 1') end
local surge = tonumber(redis.call('GET', KEYS[1]) or 1)
surge = math.max(1, math.min(surge + weight * (demand - surge), ceiling))
redis.call('SET', KEYS[1], surge, 'PX', ARGV[4])
return tostring(surge)`

// Surge is a zone's price multiplier: a moving average of the demand that is reported.
type Surge struct {
	Client *client.Client
	Key    string
	// Weight is the share of one report in the average.
	Weight, Ceiling float64
	// Fresh is how long after the last report the multiplier falls back to 1.
	Fresh time.Duration
}

// Report returns the new multiplier.
func (s Surge) Report(ctx context.Context, demand float64) (float64, error) {
	args := []string{fmt.Sprint(demand), fmt.Sprint(s.Weight), fmt.Sprint(s.Ceiling), fmt.Sprint(s.Fresh.Milliseconds())}
	reply, err := s.Client.Eval(ctx, ReportScript, s.Key, args)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(fmt.Sprint(reply), 64)
}

// Follow calls show with each zone's multiplier, and again whenever that changes, until ctx ends.
func Follow(ctx context.Context, c *client.Client, zones []string, show func(zone string, multiplier float64)) error {
	for change, err := range c.Watch(ctx, zones...) {
		if err != nil {
			return err
		}
		multiplier, err := Multiplier(change.Value)
		if err != nil {
			return fmt.Errorf("%s: %w", change.Key, err)
		}
		show(change.Key, multiplier)
	}
	return nil
}

// Multiplier reads a value of the zone's register, from Get or from a watch.
func Multiplier(value client.Value) (float64, error) {
	if !value.Exists() {
		return 1, nil
	}
	return strconv.ParseFloat(string(value.Data), 64)
}
